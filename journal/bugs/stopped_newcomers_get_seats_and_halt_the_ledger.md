# Stopped newcomers got seats, and halted the ledger

Status: fixed

Script: `stopped_newcomers_get_seats_and_halt_the_ledger`. Found by an independent tester, a model, whose part was the operator's tools.

**How it showed.** Three invited relays were tried out and stopped. The next epoch seated them beside the six founders, and six of nine is no quorum.

**Cause.** Nothing calls a relay, so the draw can't know that one has stopped until it misses a renewal.

**Fix.** A new relay is untried until it has sat, or has renewed in an epoch after its first. It gets a seat only if that doesn't raise the quorum.

**What failed.** At first the draw took untried relays as long as those which had renewed were a quorum without them. [A seeded test](../drawing-blind.md#untried-relays) showed that this halted committees which had just lost seats,
and that it passed over absent guests too.

Founders' relays were exempt as well. In 9 of 120 schedules of the simulator's story `partings`, several came back with a link just before an epoch's turn. They got seats before a block had their nonces, so none could vote,
and only a second recovery would have ended the halt. They now count as new, and none of the 120 fails.

**Tests.** `test_relays_that_were_started_once_and_stopped_never_leave_a_committee_short_of_a_quorum`, and `tests/ledger/test_draws.py`.

**Cost.** Most new relays wait one more epoch for a seat.
