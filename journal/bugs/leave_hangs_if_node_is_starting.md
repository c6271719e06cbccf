# `leave` hangs if the node is starting

Status: fixed

The script is `leave_hangs_if_node_is_starting`. An independent tester, a model whose part was the operator's tools, found it.

**How it showed.** The host went on serving, and `leave` still waited after 100 s.

**Cause.** A node deletes an old request when it begins to serve, which may be minutes after it took its lock. The command wrote its request once.

**Fix.** The command writes it again whenever it is gone.

**Test.** `test_a_node_that_is_still_starting_leaves`.
