# A starved gateway ended its queries late

Status: fixed

Script: `starved_gateway_ends_late`. Found by an independent tester, a model, whose part was checking a record against
every promise.

This is K15.

**How it showed.** With a tenth of a core and 400 streams, nine queries in ten ended late, by up to 2.7 s.

**Cause.** An ending takes several turns of the loop to reach its client, and the margin was 0.4 s however long a turn
took.

**First fix.** While a deadline is within 10 s, the gateway times its turns, and ends a query six turns early
(`gateway/deadlines.py`). It went by the second longest of turns with no quick one between, so that
[pauses](two_short_pauses_end_queries_early.md) end nothing early.

**It had no slack.** The script held at `a53c0c9`, and later 1 and then 10 of 400 were late, by up to 0.84 s. We suspected a regression, but that file had not changed.
A trace showed turns of 1.1 to 1.3 s, and the first deadline under 4 s after the CPU was cut. That time went on two things:

- Two slow turns had to pass before anything was ended.
- Then up to 180 queries were ended together. Their endings made the next turn as long as any, and the most urgent were often written last. A connection closes a turn after that.

**Second fix.** A pause is one gap in the work, and a lack of CPU slows all of it. So the gateway notes each look at its clock, leaves out only the longest gap, and acts on the first slow turn.
It ends the nearest deadlines first, and only a turn and a half's worth of them at a time, unless they have under three turns left.

| On a busy machine, in seconds past the deadline, where 0.25 is allowed | The first query | The latest |
|---|---|---|
| Before, traced | 0.07, -0.79, -0.54 | 0.19, -0.39, -0.01 |
| Acting on one slow turn, traced | -0.62, -1.25, -1.94 | -0.34, -1.23, -0.16 |
| **And the nearest first** | -1.33, -1.22, -1.56 | -0.89, -0.40, -1.02 |

A query that ends when the gateway has caught up does so at -0.40, the usual margin. The trace costs CPU, so the last row is flattered a little. Two more runs ended at -0.40 and -0.72.

**Tests.** In `tests/gateway/test_short_of_cpu.py`: `test_promise_1_one_slow_turn_is_enough_to_end_a_query_early`, `test_promise_1_the_nearest_deadline_shares_its_turn_with_few_other_endings`,
`test_promise_1_a_starved_gateway_ends_its_queries_early_enough_for_its_clients` and `test_one_pause_ends_no_query_early`.

**Cost.** A starved gateway fails a query that might just have made it, and one busy turn now counts too. A deadline within about two turns of a sudden loss of CPU can still be missed,
since no ending can leave sooner, and so can any if a turn takes over about 3 s.
