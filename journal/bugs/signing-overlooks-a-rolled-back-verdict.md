# `recover sign` overlooked a verdict that its own node could prove

Status: partly fixed

Script `signing_overlooks_a_verdict_after_following_past_it`, for the second case below. A second reader, a model, found it on real processes, while trying the founder guide's way out of two branches.

**How it shows.** A ban is saved, all nodes are killed, and the relays go back to snapshots. The restarted hosts stop them within 2 s. But `recover sign` beside such a host asks for no `--forfeit`, so the founders lose the ban unawares.

**Cause.** The host had first taken a block of the new branch. A stored verdict that is older than the node's checkpoint, and not in it, was taken for one that had been forfeited before.

**A first fix** counted it if the node could prove a block that was higher than its checkpoint and no later. That missed a host whose checkpoint had passed that height, as when it returns with a new link. On real processes such a host signed the ban away unasked.

**Fix.** It counts if the node can prove a block of its time or later, and the ledger shows no recovery that was drafted since. The relays are asked for that, since a node that came back by a link has not seen the recovery.

**Tests.** `test_a_node_that_followed_rolled_back_relays_still_counts_the_verdict_that_it_can_prove` and `test_a_node_that_followed_rolled_back_relays_past_a_verdict_counts_it_until_a_recovery`. In the script, a later recovery asks for no second forfeit.

**Cost.** A node that a link took off another branch asks for `--forfeit` of that branch's verdicts at the next recovery, unless their numbers are taken. It may also ask again for a forfeited one, if the ledger's hand-overs take longer to fetch than the check of the halt.

**What is left.** A store has one place for each number. If the new branch has given the number to another verdict, and the node has followed it that far, the lost one is overwritten. A proof holds no count of verdicts, so nothing is left to go by.
To keep it takes a new kind of stored record, which we did not build. `test_a_node_counts_a_lost_verdict_whose_number_it_has_seen_taken` is expected to fail.
