# A block was lost if the power failed within one sync of its commit

Status: fixed

It has no script. A model that worked on [old disks](old_disks_overwrite_a_saved_verdict.md) recorded it as a remainder.

**How it showed.** In simulated time: the leader commits and shows a block, all power fails before any `floor` is written,
and the voters lose `state/`. Every seat answers the roll call with the block before, and the height is decided anew. That is
more lost disks than the manual's bound, but there it promises a halt.

**Cause.** A block is committed by its votes, and those lay only in the store.

**Fix.** The notarization that a seat votes to finalize goes into `floor` before the vote leaves. After a restart it binds
the seat to that block, and through the roll call the others. If no one has the block, the ledger halts and names `--afresh`.

Having the leader wait for its own `floor` before it shows a block would be cheaper. It was not built, since it rests on one disk.

**What went wrong.** The first version passed its test, and the simulator's new story `ruins` forked it in one of 60 seeds. A
relay that was still fetching its lost store answered the roll call as one that is merely behind, which completed the roll.
It now keeps silent about that height until it has caught up.

**Tests.** In `tests/ledger/test_restarts.py`, `test_a_block_survives_when_its_voters_lose_their_stores_in_the_instant_that_it_commits`
and `test_a_relay_that_is_catching_up_does_not_answer_for_a_height_at_which_it_has_voted`.

**Cost.** One more synced file in each block, before the second vote: 7 ms at the median and 19 ms at p99, on a busy machine.
