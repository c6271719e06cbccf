# Tool calls stay slow after an overload

Status: partly fixed

Script: `tool_calls_stay_slow_after_overload`. Found by an independent tester, a model, whose part was checking a record
against every promise.

This is part of K20.

**How it shows.** Thirty gateways send 14 tool calls a second for a minute, and then 1.2. Calls sent 15 to 30 s later
took about 50 s, where 5 is usual.

**Cause.** A gateway sheds early only once its own queue has grown by eight, so light users' queries wait for half of
their deadlines, and the network owes them all at relief. Ten hosts carry about 1.6 such calls a second (computed), so
0.4 is left to work that off. And shedding emptied a light user's queue, which ended its overload, so it had to grow by eight again.
At relief only 7 of the 30 were shedding.

**Fix.** A short queue stays overloaded until none of its queries has been refused for 10 s.

| In a simulation of that load | Queued at relief | Median, 15 to 30 s later |
|---|---|---|
| Before | 157 | 52 s |
| **The fix** | 79 | 12 s |
| For 20 s, and joining no queue at a host meanwhile | 84 | Most were refused |

**What is left.** The script is at its limit: its median was 38 s in one run, and 14.3 s in a second, after
[a further fix](an-overload-outlasted-its-end.md) that should matter little here. A third, later, took 15.1 s. To meet its 15 s, under about 23 calls may be owed at relief (computed),
and 28 are at jurors alone. A shorter overload, in which no queue grows by eight, is not shed at all.

**What else we tried.**

- Counting a queue as overloaded if it had doubled and its oldest query had waited 15 s. The median was still 30 s, and 20 of 111 calls sent after relief were refused.
- Letting a query that has waited 5 s ask as a spare, so that hosts prefer new ones. After an overload of 25 s the median was 26 s, and 22 without.
  New calls still wait behind old ones at their own gateways and at jurors.

Refusing every light user after 5 s would cure it, but would also refuse them in any passing hold-up, and small batch jobs always.

**Tests.** `test_a_light_users_queue_stays_short_for_as_long_as_an_overload_lasts`.
`test_tool_calls_are_quick_again_15_s_after_an_overload_by_many_light_users` has the shorter overload, and is expected to fail.
