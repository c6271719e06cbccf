# Returning seats forked a ledger that relays without seats had recovered

Status: fixed

**Script:** `returning_seats_fork_a_ledger_that_seatless_relays_recovered`. Found by an independent tester, a model. It is a case that [the fix for returning relays](returning_relays_keep_a_second_ledger.md) had missed.

**How it showed.** All seven seats died, and the founders recovered with six relays that had none. The seven started again together, within reach of all six, and made a second branch. Then both stopped.

**Cause.** A roll call went only to seats, and every one answered. The survivors tell one of those whom they unlisted at each heartbeat, which came too late.

**Fix.** The call also goes to up to 16 listed relays without seats, and waits until each has said that it is no further on, for at most 5 s. Each is asked for its evidence first, since a recovered ledger may be lower than the blocks that it gave up.

**What went wrong.** A relay without a seat gave no answer at the caller's own height, so at first every start took the whole 5 s. It now answers in a form that counts for no seat.

**Test.** `test_seats_that_restart_together_follow_a_recovery_by_relays_without_seats` in `tests/ledger/test_changed_committees.py`.

**Cost.** If one of those relays is down, a whole restart takes at least 5 s.
