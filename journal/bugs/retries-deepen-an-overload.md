# Retries deepen an overload

Status: partly fixed

It was found in [simulations of a large run](../where-the-time-goes.md#late-hosts-bring-retries-as-they-did-before), and has no script.

**How it shows.** When all hosts are late, each query brings them over three prompts.

**Cause.** Each gateway has a budget of one retry a second, which is twenty times the average user's load, so it seldom binds. A query gave each next host no more time than the last.

**Fix.** After one, two or three timeouts, the next host gets 1, 3 or 7 s more. One query to 20 simulated hosts that are all held up brought this many prompts, with the probes that its complaints cause:

| Held up for | 0.7.0 | Now | The answer ends |
|---|---|---|---|
| 5 s | 28 | 14 | At 5.2 s in both |
| 8 s | 39 to 40 | 15 | At 8.2 s |
| 12 s | 55 | 16 | At 12.2 s |

Under load, a prototype cut prompts for each query from 3.7 to 2.9 when all hosts were late, and from 7.3 to 6.3 when all hardly ran (one seed). Backing off after declines too reached 5.1, but broke the recovery from an overload of jurors.

That prototype also backed off after a host was never heard. But then a gateway whose entries drop its shares ran out its deadline, where it had named a cause, so only hosts that accepted the prompt count. Its figures were not taken again.

**Cost.** A staller that a query meets after a timeout holds it for seconds more, unless a rival wins. At first the same seconds were added to the longest pause within that host's answer, which so grew from 8 s to as much as 15, and to the wait for a host that died in mid-answer. The back-off had borrowed the probes' `grace`, which lengthens every wait. It now has a wait of its own, which ends with the first token.

**Test.** `test_while_every_host_is_late_a_querys_retries_back_off`, and `test_backing_off_adds_nothing_to_a_pause_within_the_answer`.
