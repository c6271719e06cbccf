# A burst ends late, and little of it is served

Status: partly fixed

K67 and K68. Script: `fixed/deadline_missed_in_burst`, on crowded cores. Testers, who were models, [found both](../checking-agents-and-apps.md#the-burst).

**How it showed.** Of 1,000 small queries with a deadline of 1 s, 597 ended late. With 4 s, 252 to 663 completed, where 0.4.0 completed at least 993.

**Causes.**

1. Every request was made a query, hundreds in one turn of the loop. Making and ending one takes about a millisecond, so on a shared core the burst used up its deadline with no host asked.
2. That long turn passed for the loop's lag, and queries are ended six turns early.
3. The queue refused all that waited at half time, even when the rest of the time would have served them.
4. A door compared a host's count now with the others' counts at its last review. In a burst every host soon looked swamped, against the door's own invariant, and half of all attempts were turned away.

**Fix.** Requests are let in for 20 ms a turn. One that is still behind the first 48 after 60% of its deadline, less 0.5 s, is refused unparsed. Without a `Hearthnet-Deadline` it just waits.
A burst that waits only for its own gateway keeps as many queries as twice its present pace would serve. The fourth cause is [fixed for short prompts](#later-attempts).

All runs had 50 to 120 busy processes on 32 cores, so compare only within a row. Each figure is one burst. The last column includes the record of readers, which a gateway now syncs before a prompt leaves.

| Of 1,000, side by side | 0.4.0 | 0.5.0 | The fix |
|---|---|---|---|
| Late in the script (first settings) | 300, 1,000, 1,000 | 947, 677, 1,000 | 0, 0, 0 |
| Complete in 4 s (first settings) | 848, 591, 1,000 | 204, 349, 446 | 696, 489, 605 |
| Complete in 4 s | 540, 683, 907 | | 480, 708, 573 |
| Complete in 1 s | 0, 1, 2, 0 | | 0, 19, 0, 0 |
| Late with 1 s, beside two busy loops on the gateway's core | 901, 702 | | 0, 0 |
| Complete in 4 s there | 48 | | 222 |

**What failed.** The first settings were 40 ms, the first 96 and a third of the deadline. Beside the busy loops 68 were late, and one burst had 511 refused though it was over a second early.
Changing only the wait left 871 late in one run of two.

Doors at first always compared present counts, and the table is of that version. It needed only 1,071 attempts, but spread steady traffic worse: the peak with tool calls had refusals in two seeds of six, and before in none.
Renewing the limits whenever a quarter were busy had calls at 90% load refused in seven seeds of twelve, against three. With present counts only in a burst, each of those seeds lost just what it did before. That completed 560, 551 and 332 in 4 s, and 1,000 queries took 1,382 attempts, not 2,153.
But it [doubled a light user's refused tool calls](a-heavy-user-outwaits-light-ones.md) beside an overload, so doors have 0.5.0's rule again. With that the script and its control held, in one run each. The bursts of 4 s were not measured again.

**Cost.** A request that comes during a burst waits until that is let in, which is now slower: 2 s or more for 1,000 on these cores.

**Still open.** The script also wants some queries of each burst to complete. On these cores it failed for that in every run, with all three versions. On quieter ones, with earlier rules for doors, it held in three runs of five, in one of two under 0.5.0, and in both under 0.4.0. None was late.
Even a refusal takes about 0.3 ms, so a gateway that gets less CPU than that for each request is still late.
A query costs more CPU than in 0.4.0, which on quiet cores served all 1,000 in 4 s, twice. The last fifth of a 4 s deadline is still kept for the endings, and up to 402 queries were accepted only to end then.

**Tests.** `tests/gateway/api/test_bursts.py` and `test_a_burst_that_waits_only_for_its_gateway_is_served_past_half_time`.
`test_a_burst_that_needs_3_3_s_of_its_4_is_served_whole` and the long case of `test_a_burst_that_is_spread_evenly_makes_no_host_look_crowded` are expected to fail.

In `tests/gateway/test_short_of_cpu.py`, `test_a_burst_that_waits_only_for_its_gateway_is_served_past_half_time` is expected to fail with real doors, whose refusals add to the work. That is not fixed.

## Later attempts

These runs had 60 to 90 busy processes on 32 cores. Each figure is one burst of 1,000, and the versions ran side by side.

| With a deadline of 4 s | Complete | Attempts turned away | |
|---|---|---|---|
| 0.4.0 | 14, 68, 233 | 65 of 446 | |
| As above | 36, 71, 110 | 145 of 427 | |
| Doors go by present counts for small shares, once four for each host have come since the review | 53, 79, 309 | 94 of 790 | Kept |
| The same, and queries are ended three turns early, not six | 45, 140, 282 | 110 of 641 | Three tests of a starved gateway's deadlines fail |

The completions are too noisy to rank, and we had no quiet cores. In `test_few_of_a_burst_of_short_prompts_need_a_second_attempt`, 400 simulated queries take 424 attempts, and 1,067 without the rule.
We first applied it to shares of every size. A light user then [lost 102 of 640 calls](a-heavy-user-outwaits-light-ones.md) beside an overload, against 59. For small shares only, that load's first four seeds lose the same three calls as before.
With prompts of 200 characters, eight seeds lose none with either rule.

**Late endings** remain with a deadline of 1 s: in 3 of 12 bursts, by up to 0.64 s, and in two of three runs of the script. Over 96% of those twelve bursts were refused, and none completed.
In a profile, our handler took 0.22 s of 0.72, and most of the rest was HTTP and sockets. So the gateway lacks the CPU even to refuse them.
We tried accepting 48 connections a turn, not 256, so that endings wouldn't wait behind refusals. More were then made queries, and 9 of 12 bursts were late, by up to 1.1 s.

## Very long answers

A reviewer, a model, ran `deadline_missed_in_burst` on two cores of a busy machine. Its 60 answers of 130,000 tokens have a deadline of 5 s.

| Code | Runs with late endings | The latest in those runs |
|---|---|---|
| 0.5.0 | 0 of 7 | |
| `72f41927` | 3 of 6 | 0.40 to 0.62 s |
| `b0b6df6a` | 4 of 4 | 0.56 to 2.12 s |
| `b021877a` | 9 of 9 | 0.65 to 2.55 s |

On eight cores none was late. So the fixes brought this, and the change to pieces in `b0b6df6a` seems to worsen it.
[Short turns](../short-turns.md) has what cured it.
