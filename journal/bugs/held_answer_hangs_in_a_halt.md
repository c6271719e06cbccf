# A held answer hung in a halt

Status: fixed

Script: `held_answer_hangs_in_a_halt`. Found on 0.3.0 by an independent tester, a model.

**How it showed.** With four of ten relays dead, eight held answers waited in `checking` until their deadlines, and were
then told to allow more time.

**Cause.** Without a lease a juror's failure counts as the gateway's own, so the juror stays awaited for ever, and the
query had no timer.

**Fix.** That of [its sibling](held_answer_hangs_when_closed.md), which was written before this was reported: the query
asks what a new one would meet, whatever the outage is. The script has 0 of 8 waiting over 20 s. The cost is the same.

**Test.** `test_a_held_answer_that_ends_in_a_halt_is_refused_within_the_grace`.
