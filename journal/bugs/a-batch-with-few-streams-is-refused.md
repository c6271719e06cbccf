# A batch that got under four streams was refused for good

Status: partly fixed

The author of [the queue that waits](../a-queue-that-waits.md) noted it. A tester, a model, measured it in the queue's model.

**How it showed.** A batch that started slowly, and retried as the official clients do, had 80% of its tries refused for as long as it ran.

**Cause.** Its start passed for a light user's overload. Its refused workers slept, and their return counted as new load, which renewed that judgement.

**Fix.** A query is no new load if it comes within a second of when a refused one was told to return, or takes the place of one that was served.
Of 36 such batches on one to three streams, all were still refused after 200 s, and now two are.

**Cost.** A starved program that sends two to five queries a second always seems to be returning. So it is judged anew each minute, and for up to 6% of the time its queue holds 15 to 24 s of arrivals. It held at most 12.

**Still open.** Those two pause after their last retry, and so return unannounced. And a quarter of slow-starting pools whose workers think for random times lose one backlog in their first 70 s, on any number of streams.

**Tests.** One case of `tests/gateway/test_batches.py::test_a_batch_that_gets_few_streams_recovers_from_a_slow_start` is expected to fail, and so is
`tests/gateway/test_batches.py::test_workers_that_think_for_random_times_lose_nothing_as_they_start`.

## Again, with tool calls

A second reader, a model, found this in [the rule for new conversations](tool_calls_stay_slow_after_overload.md#again-with-polls). No release has it.

**Cause.** That rule had its own test for a batch: a flow that had not grown since its first 1.5 s. One that failed it could never pass again, and no test of batches used tools.
`d5e1fc4b` counted a query that seeks its host among the four under way. That helps only when a tick falls within a search, and cured none of the pools below.

**Fix.** The rule now uses the same notion of new load as above. A flow is steady if it came at once, or has only replaced queries for 15 s.

| Simulated, one run of each seed | `39dfa0c6` | **The fix** |
|---|---|---|
| Pools of tool calls on one to three streams, started over 3 or 30 s: still refused after 200 s | 48 of 48, in 64 to 89% of their tries | 2 of 48 |
| Calls refused 15 to 30 s after an overload by 30 gateways, six seeds | 6 of 108 | 3 of 108 |
| ... by 7 gateways, four seeds | 22 of 72 | 8 of 72 |
| The longest wait in a queue that gets five calls a second, and two streams | 12 s | 19 s |

The two pools pause after their last retry, as above. The others still have 9 to 258 tries refused before they count as steady.

**Test.** `test_a_batch_of_tool_calls_that_gets_few_streams_recovers_too`.

## A queue that doesn't guess

What is still open is K86. We tried calling no backlog stale and no flow starved. Both open cases then passed, but 28 others failed, since an overload's backlog outlasts it. So it was not kept.

## Asking for a deeper fall

Any fall of one swing that lasted 1.5 s counted as an overload's end, and workers that think make such dips by chance. The table has 40 seeds of the queue's model.

| Pools that lost queries, and the queries lost | 120 workers on 12 streams | 40 on four |
|---|---|---|
| Before | 13, and 6,570 | 15, and 1,188 |
| The queue must drain by two swings, or by one if its peak is 10 s old | 5, and 936 | 10, and 490 |
| **... but after 10 s, any fall that two arrivals meet is enough** | 11, and 4,609 | 15, and 1,285 |

With the second row, a slow network kept a backlog of 18 in a seed of [K88](an-overload-that-ends-in-a-trial.md)'s test, where it had kept four. The two bugs pull opposite ways, and the bold row, which K88 needed, gains next to nothing here.
We also let one fall drop only one backlog. Pools then lost fewer queries, but tool calls took 10 to 14 s longer after an overload, in four runs of six. Both tests of K86 are still expected to fail.
