# Relays ignored a lost verdict that a node could prove

Status: fixed, but for [what is left](../proofs-from-anyone.md#what-is-left)

Found by a model that [checked the journal's arguments](../forks-and-lost-verdicts.md#a-second-reading), by reading.

**How it showed.** Relays went back to snapshots from before a ban, and ran on without it, although a node that had it was online. On real processes, that was a gateway, a gateway that had joined after a lost change of committee,
and one host of 14 during a recovery.

**Cause.** Relays took an old head only on a member's word, even where today's seats had signed it. And they could check no head beyond the first lost hand-over, since followers kept no committee's keys.

**Fix.** A head counts from anyone if over a third of today's seats signed it. Followers keep their last 32 committees, and show them on request. [The design](../proofs-from-anyone.md) has the options and costs.

**Tests.** `tests/ledger/test_provable_losses.py`.
