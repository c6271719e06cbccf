# A machine's second node forgot the given operator key

Status: fixed

**Script:** `second_node_forgets_given_operator`. Found by an independent tester, a model, whose part was the operator's
tools.

**How it showed.** After `card relay --operator FILE`, `card host` made a new operator key, so one person counted as two.

**Cause.** The given key was written only to the node's folder.

**Fix.** If the machine has no operator key yet, it takes the given one, or that of a restored node in its default place.

**Test.** `test_a_given_or_restored_operator_key_is_the_next_nodes_too` in `tests/node/test_failed_starts.py`.
