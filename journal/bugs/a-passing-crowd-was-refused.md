# A passing crowd was taken for an overload

Status: fixed

`tests/gateway/test_open_overloads.py::test_the_peak_is_served_with_a_fifth_of_conversations_calling_tools` began to fail after 0.5.0.

**How it shows.** Sixteen simulated hosts are nearly full. In some seeds, queries are refused as `overloaded` after 2 to 9 s. These are network seeds 0 to 119 of that test, with 606 queries each. Means have their standard errors.

| | 0.5.0 | Before the fix | After |
|---|---|---|---|
| Seeds with a refusal | 10 | 17 | 2 |
| Queries refused | 65 | 58 | 14 |
| Hosts' seconds on audits | 652 ± 3 | 654 ± 2 | 655 ± 2 |
| Hosts' seconds on prompts | 368 ± 1 | 368 ± 1 | 368 ± 1 |
| Cached tokens, in thousands | 634 ± 2 | 631 ± 2 | 637 ± 2 |

**A wrong guess.** From twelve seeds, we suspected that the changes to circles and listed texts had added work or cost cache hits. The table shows neither, and 10 against 17 is within chance. 0.5.0 had both faults, and the test's seed missed them.

**Causes and fixes.**

- A new conversation with tools waited only 5 s for full hosts, unless its own flow had filled them. But its gateway's plain queries also use up the gateway's share, and make it a spare query. It now waits as they do, while the gateway has four queries at hosts. Full jurors still refuse it after 5 s.
- A queue that had grown for over 5 s lost its backlog once it shrank, even if 7 waited beside 21 being served. A backlog is now shed only if more are waiting than being served.

**What failed.** Sparing short backlogs of new conversations with tools too. In one seed, calls then took 2.7 s after an overload, against 1.8 s before it. Admitted calls wait again at their jurors, so their number overstates the pace.

**Cost.** Those queries wait longer. In the queue's own model, 28 of 132 overloads still delayed some query 15 s after their end, against 27. The worst wait and the refusals were the same.

**What is left.** We traced one of the two seeds that still refuse: 14 waited beside 13. A query that finds no room halves the window at each further try, even when it only remembers the same declines, and holds up those behind it.

We built two rules for a query that finds no room again without having asked a host. These are seeds 0 to 61, on a later commit.

| | As it is | It doesn't halve the window | It also stands aside |
|---|---|---|---|
| Seeds with a refusal | 3 | 1 | 0 |
| Queries refused | 24 | 2 | 0 |
| Median seconds to a first token | 1.97 ± 0.06 | 1.76 ± 0.04 | 1.72 ± 0.04 |
| Failures in `tests/gateway/test_overload.py` | 0 | 1 | 2 |

Neither was kept. With the first, `experiments/halving-the-window-once.patch`, seed 4 of the overload of tool calls has a missed deadline, and overloads take 2 to 7% more attempts.
That failure may be chance: of seeds 1 to 16, one fails with the rule, and another without it.

**Tests.** `tests/gateway/test_passing_crowds.py` has one for each cause. Both failed before the fix.
