# An upgrade lost the last block, with its ban

Status: fixed

Script `upgrade_loses_the_last_ban`. Found by an independent tester, a model.

**How it showed.** Five of six relays were stopped for an upgrade after their finalize votes, and the sixth had committed the block. The five came back three
minutes before it, decided that height anew, and the banned host got queries again.

**Cause.** A journal kept a block without its effects, so a release that runs blocks differently couldn't commit it. The votes were void, and a seat that had
voted to finalize waited only 60 s for whoever might have the block.

**Fix.** Such a seat waits for every other, without a limit, and says why. From 0.4.0 the journal keeps each block's effects, as the archive does, so no later
release needs to rename it or void a vote. The store's format is 6, since 0.3.0 would overlook the new journal and vote twice.

**What was rejected.** Combining the old finalize votes gives a certificate for a block that no one can run. Keeping the old journal wherever the block still runs
to the same head would have seats disagree, since one that holds the notarization without the block can't tell.

**Tests.** `tests/release/test_resuming.py::test_an_upgrade_waits_for_the_one_relay_that_committed_the_last_block`, on disks that all three releases recorded;
`test_founders_can_end_an_upgrades_wait_for_a_relay_that_is_gone`; and
`tests/ledger/test_restarts.py::test_a_release_that_runs_blocks_otherwise_commits_the_block_that_the_last_had_voted_for`.

**Cost.** An upgrade from 0.3.0 or earlier that falls in mid-block waits for a dead seat until the founders recover. The first vote for a block writes its effects too.
