# After growth, colluders served alone

Status: fixed

Script: `colluders_serve_alone_after_growth`. Found by an independent tester, a model, whose part was checking a record against every promise. It is
K6.

**How it showed.** 28 newcomers made six colluders 15% of the hosts. The honest hosts died, and 20 of 20 wrong answers were marked as passed.

**Cause.** Newcomers sat only from a later epoch, and usual counted only those who sat. So the six were still half of it.

**Fix.** A newcomer sits within 40 s while every juror sits on every jury, and at once while most members have no seat. Seated or not, it counts
towards a peak of all verified members, under which queries are refused and nothing closes. That peak stands still meanwhile, so waiting serves no
one. The page on [one rule](../one-rule-for-serving.md) has the options.

**Test.** `test_colluders_do_not_serve_alone_while_newcomers_wait_for_seats`, `test_waiting_does_not_hand_the_queries_to_those_who_are_left` and
`test_a_network_that_grows_tenfold_in_an_epoch_serves_throughout`.

**Cost.** Guests count towards the peak from the moment that they are verified. If they were 73% of the members and go for good, founders must
`shrink`.
