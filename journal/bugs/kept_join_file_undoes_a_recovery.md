# A join file that stayed in the command undid a recovery

Status: fixed

Script: `kept_join_file_undoes_a_recovery`. Found by an independent tester, a model.

**How it showed.** A recovery gave up the block that a published join file named. At their next plain restart all six relays took
that file's checkpoint, set their stores aside, and halted at block 0.

**Cause.** A checkpoint under a day old beats a node's own chain, so that it can cure a false one. Only the one link that was last taken
was exempt.

**Fix.** A checkpoint is ignored if it is dated before the newest recovery that the node has seen, or before the last link that it took.
Followers now store that recovery as relays do. Dates in the future don't count, or a false chain could bar its own cure.

**Tests.** `test_a_link_whose_block_a_recovery_gave_up_changes_nothing` and the two after it, in `tests/node/test_checkpoint.py`.

**Cost.** The cure for a false link must be a link that was made after it.
