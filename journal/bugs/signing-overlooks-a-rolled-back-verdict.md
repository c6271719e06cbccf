# `recover sign` overlooked a verdict that its own node could prove

Status: fixed

It has no script. A second reader, a model, found it on real processes, while trying the founder guide's way out of two branches.

**How it shows.** A ban is saved, all nodes are killed, and the relays go back to snapshots. The restarted hosts stop them within 2 s. But `recover sign` beside such a host asks for no `--forfeit`, so the founders lose the ban unawares.

**Cause.** The host had first taken a block of the new branch. A stored verdict that is older than the node's checkpoint, and not in it, was taken for one that had been forfeited before.

**Fix.** It counts if the node can prove a block that is higher than its checkpoint and no later. [A forfeit removes that proof](receipts-outlive-a-forfeit.md).

**Test.** `test_a_node_that_followed_rolled_back_relays_still_counts_the_verdict_that_it_can_prove`.

**What is left.** If the host returns only after the new branch has passed that height, and follows it so far, the refusal is still missing. The guide's first step, comparing `/verdicts`, does not show a verdict that no relay has.
