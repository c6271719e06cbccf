# `recover` missed a signer's folders with other names

Status: fixed

A tester, a model, left this as a lead. It has no script.

**How it showed, and cause.** It looked only in folders that are named for a role, so it could give up a verdict of the signer's second host unasked.

**Fix.** It reads every folder beside `--dir` or in the usual place that holds a gateway, or another node of that operator. It passes over copies of a node, which may hold what an earlier recovery gave up.
Nothing records folders elsewhere. Their hosts are still [heard as witnesses](recovery_drops_a_ban_that_witnesses_have_shown.md) while they run.

**Test.** Two cases of `test_a_folder_of_any_name_counts_unless_it_is_a_copy_or_another_persons` fail without the fix.
