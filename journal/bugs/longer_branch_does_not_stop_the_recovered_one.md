# A longer branch does not stop the recovered one

Status: fixed

**Script:** `longer_branch_does_not_stop_the_recovered_one`. Found by a tester of this release's fixes, a model. It came with
[the fix for one returning relay](one_returning_relay_stops_a_recovered_ledger.md).

**How it showed.** The founders recovered a ledger whose old committee was only cut off, and had run on. When the two met,
the old branch stopped, and the recovered one served on and reported no fork, in 2 of 2 runs. In the simulator it stops too,
but only after about as long as the founders had taken to draft: 379 s, where it took 5 s before that fix.

**Cause.** `branches.contradicts` refuses a head above our own height before it asks `_outlives_recovery`, and the old
branch's blocks from after the draft are all higher.

**What failed.** Simply asking `_outlives_recovery` first. A committee's digest is of its keys alone, so if the same relays
sit again after a recovery, our own later blocks look like rivals to a relay that is behind.

**Fix.** Ledger time only goes forward. So a block that is higher than our newest, and no later, is of another branch. The old
branch stops at the meeting and ours goes on, so its last block is such a one within a heartbeat or two.

The same relays sitting again showed a second slip: a given-up block counted as a rival once our chain reached its height.
A block from before the draft now never counts.

An old branch that had changed its committee [needed more](a-branch-with-a-new-committee-stops-only-itself.md).

**Tests.** `tests/ledger/test_longer_branch.py` has the long lead, the relay that is behind, and the given-up block. The
simulator's story `partings` demands both that a running branch stops the survivors, and that a dead one doesn't.
