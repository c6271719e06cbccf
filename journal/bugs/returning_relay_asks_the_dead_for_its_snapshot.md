# A returning relay asked its dead committee for a snapshot

Status: fixed

**Script:** `returning_relay_asks_the_dead_for_its_snapshot`. Found by an independent tester, a model, whose part was the
ledger and its disks.

**How it showed.** A relay came back after its whole committee had been replaced, and knew one live relay. With snapshots
every two blocks it was at height 12 of 110 after 150 s.

**Cause.** Each useful reply began the search anew: eight seconds of asking the old seats, and then relays at random. The
snapshot was dropped before its next page was asked of the relay that had it.

**Fix.** A leap remembers the relay that answered after others had not, and sends it each request too. The usual request
still goes out. Asking that relay alone would let it feed a leap as slowly as it liked.

**Test.** `test_a_leap_goes_on_asking_the_only_relay_that_answers` in `tests/ledger/test_returning.py`.

**Cost.** After a miss, a leap may receive each page twice. Finding the live relay in the first place is as slow as before:
the script's relay needed 48 s.
