# Stopped newcomers got seats, and halted the ledger

Status: fixed

Script: `stopped_newcomers_get_seats_and_halt_the_ledger`. Found by an independent tester, a model, whose part was the operator's tools.

**How it showed.** Three invited relays were tried out and stopped. The next epoch seated them beside the six founders, and six of nine is no quorum.

**Cause.** Nothing calls a relay, so the draw can't know that one has stopped until it misses a renewal.

**Fix.** An invited relay is untried until it has sat, or has renewed in an epoch after its first. The draw takes only so many untried relays that
those which renewed in the ending epoch are a quorum without them. Six founders can seat two at once, and any number an epoch later.

**Test.** `test_relays_that_were_started_once_and_stopped_never_leave_a_committee_short_of_a_quorum`.

**Cost.** A committee that grows by over half waits one more epoch. Two stopped newcomers still leave six founders no seat to spare until they expire,
which `status` shows.
