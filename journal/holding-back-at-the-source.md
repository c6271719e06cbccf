# Holding back at the source

**Problem.** Seven known issues were about full jurors and backlogs. Earlier attempts had changed [polls](bugs/tool_calls_stay_slow_after_overload.md), [jurors' order](a-calls-wait.md) or [whom a gateway avoids](bugs/overdue-audits-send-prompts-to-slow-jurors.md), and moved little.
Tracing each host's queue showed two causes. Some loads are more than the hosts can read. In the others, one gateway put far more work at hosts or jurors than it took to keep them busy, and everyone waited behind it.

All figures are from `experiments/audits/full_jurors.py`, which simulates whole nodes, unless they say otherwise. We tuned on seeds 1 to 18.

## Where hosts' time goes

These are the old code's means on six seeds, in percent of the time spent reading prompts and hearings.

| Load | Served | Slow hosts | Mid | Fast |
|---|---|---|---|---|
| `club`: two calls a second among six hosts | 96 of 120 | 100 | 98 | 40 |
| `mixed`: nine tenths of ten hosts' summed speed | 112 of 147 | 100 | 98 | 40 |
| `equal`: the same on equal hosts | 133.5 of 134 | | 98 | |
| `light`: one call a second beside another user's fifteen | 470 of 640 | 100 | 100 | 44 |

So the first two are **a lack of capacity.** `club` needs 16,200 tokens a second read, and its hosts have 15,500 (computed). Only fast hosts have time left, and jurors are drawn evenly so that colluders gain nothing by being fast.
The calm load after `calls`' overload keeps hosts 92% busy by itself (`calm`), so little is left to work a backlog off.
[A call's wait at p99](a-calls-wait.md) has a floor above its target for the same reason, and we tried nothing new there.

## A backlog at hosts

[After an overload](bugs/backlogs-keep-hosts-queues-long.md) a few gateways still hold old queries, and no rule can tell them from small batches. None needs to: a queue of 1 s keeps a host as busy as one of 3.
So a plain query that has waited 5 s joins only such a queue, as a heavy user's further queries always did. One at a time is exempt, so that a batch keeps a share beside other users' overload.

| `prompts`, seeds 7 to 18 | Seeds that fail `test_overload`'s check | Mean of the medians afterwards, s | Worst | Served of 720 |
|---|---|---|---|---|
| As found | 3 | 3.4 | 5.5 | 275 |
| None exempt | 0 | 2.7 | 3.9 | 274 |
| **One exempt** | 0 | 2.8 | 4.2 | 273 |

On the fresh seeds 101 to 112, two failed before and none does now. The medians average 2.85 s, not 3.62, and 272 are served, not 277. A prompt goes to 1.89 hosts, not 2.01.

At first later turns gave way too. They then had to wait for their homes or be read again elsewhere, and the test of the peak with tools had three queries refused. So they are exempt.

That first form also [starved a batch](bugs/batch_is_refused_beside_other_users_workers.md), so now only a query that joined a slow and growing queue gives way. The figures above are the first form's.

## A batch and its audits

**This rule was taken back,** and is `experiments/a-batch-waits-for-its-audits.patch`. On real processes with `audit_rate` 1, a tester, a model, saw another program's short chats lose 33 of 105 and 37 of 120, against none.
It added up all flows' hearings, while each query's limit grew with its own prompt, so the documents went on and the chats waited. That is worse than the bug. Counting each flow's own hearings is still to be tried.

With `audit_rate` 1, a batch was written faster than it was audited. Hearings were late, which brought more, until overdue cases barred the fast host.

**The rule.** A plain flow with four queries under way begins another only while a median juror has under 1.5 readings of this gateway's hearings to do.
The gateway counts that from its own open hearings, and it takes half of the jurors to move it. Who is drawn, what passes an answer and when a host is barred are unchanged.

| `audited`: 144 documents, on the fresh seeds 101 to 106 | Before | After |
|---|---|---|
| Seconds with only slow hosts in use | 0, 20, 2, 0, 0, 0 | None |
| Hearings sent for each answer | 5.5 | 1.3 |
| The median answer, and the last, in seconds | 19.9, 61 | **29.7**, 63 |
| Until all were audited | 72 | 69 |
| Percent of prompts that the fast host was asked to write, and judged | 39, 30 | **59**, 15 |
| The same if it reads 30,000 tokens a second, as a colluder might (`--eager`, seeds 1 to 6) | 77, 15 | 62, 16 |
| ... and the last answer then | 28 | **69** |

The gain is this rule's own: without the backlog's, seeds 1 to 6 had the same 1.3 hearings.

**Cost.** Such a batch no longer runs ahead of its audits, so its answers come later. A host that is merely fast writes more, now that it isn't barred. One with room for everything, which is the worse case, reads less.

## A heavy flow of tool calls

A call takes one writer and four or five jurors, so writers accept calls five times as fast as they can be checked. Each clear poll lets a heavy user's whole queue in for about 3 s, and a median juror then has 4 s to read.
Polls are full for everyone half of the time. That cuts a light user's quota to one call a poll, and its calls are refused. So we applied the same rule, also counting the calls that had just begun.

| `light`, seeds 1 to 6 | Light user's calls refused, of 40 | Their median, s | All served, of 640 |
|---|---|---|---|
| As found | 5.5 | 5.7 | 470 |
| A window of open calls, which shrinks when a case's median juror is slow | 2.7 | 4.9 | 502 |
| A fixed window of 12 | 0 | 1.6 | 468 |
| A fixed window of 20 | 0 | 3.2 | 515 |
| Under three readings at a median juror | 0.8 | 4.7 | 494 |
| Under two | 0.2 | 4.3 | 501 |
| Under 1.5, and the upper median | 0 | 3.6 | 526 |

**Wrong guess.** We expected the first window, in `experiments/a-window-on-calls.patch`, to settle. But a juror reads the hearings of little-used writers first, so most findings stayed quick while 3 s of others waited, and the window grew.
No fixed window suits all prompts: one call for each host served 86 of `club`'s 120, not 96.

The last row is `experiments/calls-wait-for-their-own-hearings.patch`. On the fresh seeds 101 to 106 the light user lost none of 240 calls, where it had lost 36. With prompts five times as long (`light_long`) it lost none, and not 29. **It is not in,** since no form of it passed every test:

| With it | Failed |
|---|---|
| Calls' backlogs give way at hosts too | One of `test_overload`'s seven runs with calls: 74 completed, where 74.07 are demanded |
| That, and held hearings go before all reading ahead (`experiments/hearings-before-reading-ahead.patch`) | Another, with 73.7 |
| Only the latter | A club with new keys lost 11% on one seed, where 5.6% are allowed. Five hosts' calls were refused for another cause than their test excuses |
| Neither, as in the patch | The first again. And in another run, later calls took 2.44 s, where 2.27 are allowed |

That count hardly tells designs apart. In `fivefold`, the old code completed 76.2 on twelve seeds, and four were under the limit. Eight variants completed 75.8 to 77.9. Hosts are 98% busy, and could complete 80.5 at most (computed).
So some further variant would pass, by chance, and we didn't go on looking for one. The slower return in the last row may be real, and is not traced. The patch needs that traced, and a count over a longer window.

## On real processes

Each ran once, on two to six cores. Simulations shared those during the runs before, so small differences mean nothing. **They show no gain from the first two rules,** which leave tool calls alone. No script has those rules' loads.

| Script | Before | After | With the patch for calls |
|---|---|---|---|
| `known_delays others_calls`: the light user's refused, of 60, and their median | 6, 7.1 s | 1, 4.8 s | 0, 3.0 s |
| `known_delays small_club`: refused, of 240, and the median | 0, 46 s | 34, 34 s | |
| `known_delays backlog`: refused in the first 15 s, and the next, of 40 each | 6, 0 | 10, 0 | |
| `tool_calls_stay_slow_after_overload`: the median 15 to 30 s later, and refused, of 18 | 19.8 s, 0 | 24.7 s, 4 | |
