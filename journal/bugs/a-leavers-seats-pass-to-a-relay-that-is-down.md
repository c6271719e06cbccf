# A leaver's seats can pass to a relay that is down

Status: fixed

An independent tester, a model, found it in 1,500 random histories of deaths and departures on the ledger's state machine. None took more seats than were spare. One halted as a relay left, and one at an epoch's turn.

**How it shows.** Trees of 6, 1, 1 and 1 relays have 16 seats. Two seated guests are down, and so is the one without a seat. Three seats are spare, so the founder who has three may leave.
That leaves three trees and eight single seats, of which five are up. The ledger halts until one of the three guests returns. Under 0.4.0's single seats, those three would have halted it already.

**Cause.** `leave` compares the leaver's seats with the spare ones. But [the seats are then dealt anew](../seats-by-tree.md), and a leaver knows only how many are down, not whose they are, nor which unseated relays are down.

**Fix.** `leave` asks each relay, as `status --network` does, and deals the seats itself. Lasting lots are not on the roster, so it assumes that relays which are down get seats first.
In 226 new random histories in which the old checks let a relay go beside dead ones, one halted. The new check refused that one, and no other.
It is made once, before the relay leaves, so it can't know of one that dies later.

**Tests.** `tests/ledger/test_draws.py::test_a_relay_is_told_if_its_seats_would_pass_to_one_that_is_down`, and on real processes
`tests/cli/test_lopsided.py::test_leave_and_expel_count_only_relays_that_answer`.
