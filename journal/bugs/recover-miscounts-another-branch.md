# `recover` counted verdicts, and did not compare them

Status: fixed

It has no script. A reader of this release's fixes, a model, left it as a lead.

**How it showed.** A signer's node with another verdict under the same number was not asked to forfeit it. And one whose store
still held a verdict that had been forfeited was asked again at the next recovery.

**Fix.** Each step fetches the survivors' last thousand verdicts, and compares the node's own with them. Stored verdicts
count only if they chain to the node's checkpoint, or are later than it. If the survivors give no list within 10 s, only the
counts are compared, as before.

**Test.** `test_a_recovery_counts_as_lost_the_verdicts_of_the_nodes_own_branch` in `tests/node/test_marks.py`.
