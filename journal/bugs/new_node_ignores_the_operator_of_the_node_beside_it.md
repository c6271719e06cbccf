# A new node ignored the operator of the node beside it

Status: fixed

Script: `new_node_ignores_the_operator_of_the_node_beside_it`. Found by an independent tester, a model.

**How it showed.** A founder moved a host to a new machine, and added a relay before the host's first start there. The two were listed under two operators, so a gateway could have shown that person both its address and its prompts.

**Cause.** A new node looked only at the machine's default key, which was missing, or had been made by mistake.

**Fix.** It first takes the key of a host or relay that has joined from the default folders. `doctor` fails if those have two operators in one network.

**Tests.** `test_a_new_node_takes_the_operator_of_the_node_beside_it` and `test_doctor_finds_one_persons_two_operators`.
