# Two who leave together stop the network

Status: fixed

The script is `two_leaves_stop_the_network`. An independent tester, a model whose part was the operator's tools, found it.

**How it showed.** Two of five member hosts ran `leave` 3 s apart. Both succeeded without `--force`, and every query was then refused.

**Cause.** The command checked once, several seconds before the leave took effect.

**Fix.** The running node checks again when it takes the request, withdraws without stopping, and looks at the roster that shows it gone. The ledger
orders the leaves, so the later one sees both. If the network now lacks something, or a third of the seats have left, the node joins again and the
command fails.

**Considered.** A check in the ledger would never let the network close, but it needs a census of the roster in a block, and no block's work may grow
with the roster. Polling faster only narrows the window.

**Test.** `test_two_who_leave_at_once_do_not_stop_the_network`.

**Cost.** Where both leaves are committed, queries are refused for the few blocks until a node is back. If they share a block, both stay. A node that
is not running gets only the first check, since it serves no one anyway.
