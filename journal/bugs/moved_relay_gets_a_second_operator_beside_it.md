# A host beside a moved relay got a second operator key

Status: fixed

Found in 0.5.0 by an independent tester, a model, with the script `moved_relay_gets_a_second_operator_beside_it`.

**How it showed.** A relay's folder was copied to a new machine, and ran with `--dir`. A new host there made its own operator key, so gateways took the two for different people. No leaked prompt was captured.

**Cause.** A node's key became the account's default only if its folder was in the usual place. That was on purpose, since a folder elsewhere may be another person's.

**Fix.** Any node that starts leaves its key as the default, if the account has none. Even if the folder is another person's, whoever runs both nodes sees both addresses and prompts, so promise 2
needs them to count as one.

**Cost.** Someone who runs a friend's node, and then a first one of their own, shares the friend's operator unless they give `--operator`. Nodes under different accounts still need that option.

**Test.** `test_a_moved_nodes_operator_is_the_next_nodes_too`, which fails without the fix. The script holds.
