# A gateway that slept through a forfeit halted the recovered ledger

Status: fixed

Script `a_gateway_that_slept_through_a_forfeit_halts_the_recovered_ledger`. Found by an independent tester, a model. It came with [followers' saved proofs](old_disks_overwrite_a_saved_verdict.md).

**How it showed.** The founders forfeited a lost ban, in a recovery that removed no relay. Two relays were later restored from a link. A gateway that had been off since the ban then started, and showed them its proof. They reported `forked`, and the ledger halted.

**Cause.** A node that leaps is shown only hand-overs, and a recovery that keeps the committee was none. So those relays never learned that the block had been given up.

**Fix.** A recovery's block always hands over, if only to the same committee. Every relay so keeps every recovery, and every follower that leaps meets it.
[Our first fix](receipts-outlive-a-forfeit.md) had followers forget, which helps only those that have heard of the recovery. We also thought of having a relay ignore whatever is older than its last leap. It could then not be shown a true second branch either.

**Test.** `test_a_forfeited_verdict_stops_no_relay_that_joined_after_the_recovery`, with a follower that is off and gets no link.
