# A waiver took three quarters of the seats

Status: fixed

Script `waiver_needs_three_quarters`. Found by an independent tester, a model.

**How it showed.** After a halt of 29 days, five of seven relays waived, which is the promised two thirds. They waited for a sixth, and advised a recovery, though a waiver is for when the founders are gone.

**Cause.** The roll call after a whole restart takes three quarters of the seats, and knew nothing of waivers. The tests had four relays, where three is both.

**Fix.** A relay whose waiver is in force resumes on a quorum's answers. With fewer than three quarters, a block then takes a waiver from every seat that votes for it. Changing the words instead would have left such a network with no way out.

**Cost.** That restart keeps every block against under a third of colluders and lost disks together, where three quarters allow five twelfths. A late witness still stops the ledger.

**Test.** `test_waivers_at_over_two_thirds_of_the_seats_are_enough` in `tests/ledger/test_waivers.py`.
