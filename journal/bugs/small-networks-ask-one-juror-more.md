# Small networks have less room for tool calls than under 0.4.0

Status: open

Found by a tester, a model: `hearthnet lab run random --seed 1100052` broke two checks that 0.4.0 keeps. [The page on thresholds](../thresholds-by-presence.md) has that run's figures.

**How it shows.** Five equal hosts get tool calls at nine tenths of what a writer and two jurors could read. In 40 s of that, the slowest call takes 7 to 9 s under 0.4.0, and 18 to 22 s now (three seeds, simulated).
With the old number of passes and nothing else changed, the test below passes.

**Cause.** Where everyone sits on the jury, most of the readers must pass a held answer, where over 40% did. If no host's owner runs a relay:

| Hosts | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|---|
| Over 40% | 2 | 3 | 3 | 3 | 4 | 4 | 5 | 5 | 5 |
| Most readers | 3 | 3 | 4 | 4 | 5 | 5 | 6 | 6 | 7 |

With 13 hosts, six passes in a row are enough.

**Why it stays.** The odds of 1 in 25,000 don't need it: 15% of 13 hosts is under two, so a forger has no accomplice, and one pass would do. The rule of most readers does.
Over 40% is a tie among four, six, eight and ten readers, and a minority among seven, nine, eleven and twelve. Two jurors could then pass an answer that the other two fail. A wrong tool call is worse than a late one.

**Test.** `tests/gateway/test_open_overloads.py::test_five_hosts_keep_up_with_as_many_tool_calls_as_when_two_jurors_were_enough` is expected to fail.

What is open here is K79 of the list for 0.5.0. No further fix has been built since.
