# One unseated guest halted a running ledger

Status: fixed

**Script:** `one_unseated_guest_halts_a_running_ledger`. Found by an independent tester, a model, who reviewed [the taking back of excess seats](guests_keep_a_third_after_a_relay_returns.md), with which it came.

**How it showed.** Three of ten seats died after they had renewed. The next draw took a running guest's seat, and six of nine were no quorum.

**Cause.** A seat went if the rest had renewed, and a renewal doesn't show that a relay is up now. We had accepted that as a small cost. Our test had even been fitted to the behaviour, and pinned seven live seats of eleven.

**Fix.** No guess at who is up is needed. A seat goes only if the quorum falls with it, so a committee that had a quorum still has one.

**Test.** `tests/ledger/test_epochs.py::test_taking_a_founders_excess_seats_halts_no_committee_that_has_a_bare_quorum`, at six sizes.
