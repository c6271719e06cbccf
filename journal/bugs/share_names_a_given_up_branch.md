# `share` named a branch that was given up

Status: fixed

Found by an independent tester, a model, with the script `share_names_a_given_up_branch`.

**How it showed.** After a recovery, only a relay of the given-up branch ran. `network share` offered its last block, and a relay that was restored from that stayed at block 0.

**Cause.** The command fetched a stopped branch, as `status` does to show it.

**Fix.** It fetches none, and refuses if every relay that answers has stopped at a fork. The script holds.

**Test.** `test_no_stopped_branch_is_shared`, which failed before.
