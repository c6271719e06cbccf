# A starved gateway ended its queries late

Status: partly fixed

Script: `starved_gateway_ends_late`. Found by an independent tester, a model, whose part was checking a record against
every promise.

This is K15.

**How it showed.** With a tenth of a core and 400 streams, nine queries in ten ended late, by up to 2.7 s.

**Cause.** An ending takes several turns of the loop to reach its client, and the margin was 0.4 s however long a turn
took.

**Fix.** While a deadline is within 10 s, the gateway times its turns, and ends a query six turns early
(`gateway/deadlines.py`). It goes by the second longest of turns with no quick one between, so that
[pauses](two_short_pauses_end_queries_early.md) end nothing early. In the
script 0 of 400 are late, and the worst is 0.14 s past its deadline, where 0.25 s is allowed.

**Tests.** `test_promise_1_a_starved_gateway_ends_its_queries_early_enough_for_its_clients` and
`test_one_pause_ends_no_query_early`.

**Cost.** A starved gateway fails a query that might just have made it. Deadlines that fall in the first two slow turns,
before they have been timed, can still be missed, and so can any if a turn takes over about 3 s.

**Seen again.** The script held at about `a53c0c9`. At `e1459e0`, on a loaded machine, 1 of 400 queries ended 0.8 s late, and at `60a11c7` 10 of 400 did, by up to 0.84 s.
We have not found whether a later change brought that, or whether it comes and goes. No test shows it.
