# A recovery waited for a relay that had left

Status: fixed

Script `recovery_waits_for_a_relay_that_left`. Found by an independent tester, a model.

**How it showed.** One of six relays left, and three died in the same epoch. The signed recovery never committed, and `--gone` refused the leaver's id.

**Cause.** A relay keeps its seat until the epoch ends. The draft made it a caretaker, and asked only listed relays whether they were there.

**Fix.** A seat that is off the roster is no caretaker.

**Test.** `tests/ledger/test_long_halts.py::test_a_recovery_does_not_wait_for_a_relay_that_left_in_the_same_epoch`.
