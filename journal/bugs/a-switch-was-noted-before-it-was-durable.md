# A switch was noted before its block was on disk

Status: fixed

Found by a model that read the code. Simulation then showed it, with disks that take 0.3 s to sync.

**How it showed.** Nodes were told of the switching block while no relay had it on disk. Each notes the release beside its keys, and never runs an earlier one again.
A power cut then leaves relays and hosts in two groups that can't talk. Neither has the block to prove the switch to the other, or the seats and witnesses to decide it anew.

**Cause.** A relay passes a block on before it has synced it. For any other block that is safe, since the votes for it are on disk.

**Fix.** A relay tells no follower of a switching block, nor its own forwarder, until its store has synced it. So whoever has noted a switch, some relay has the block for good, and gives it to any node's new program.

**The fix's own bug.** If the next block came before that sync, the forwarder was never told of the switching block's changes. That is usual for a relay that was off or restored, and catches up under the new release.
Its forwarder's roster then stayed wrong, and showed it as listed, so it never joined again, and said that it was catching up. A seeded run of a club on real processes found that, before any release had it.
The changes are now also told just before the next block, whose voters have synced the switch. `test_a_relay_that_catches_up_across_a_switch_tells_its_forwarder_of_every_block` shows it.

**Cost.** One sync, once in a release. A relay whose disk is full doesn't switch until it has room.

**Test.** `test_no_node_learns_of_a_switch_that_a_power_cut_could_take_from_every_relay` in `tests/ledger/test_switch.py`.
