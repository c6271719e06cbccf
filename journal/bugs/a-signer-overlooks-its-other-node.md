# A recovery's signer overlooked the machine's other node

Status: fixed

A tester, a model, gave this as a lead from reading the code. It has no script.

**How it showed.** The guide says that each step of `recover` looks at the nodes on its machine. With `--dir` of a relay it looked at that alone, so it
could give up, unasked, a verdict that the same person's host had seen.

**Fix.** It also looks at the folders `relay`, `host` and `gateway`, beside the given one and in the usual place. One under another name is still unknown to it.

**Test.** `test_a_step_that_is_given_one_folder_loses_no_verdict_of_the_machines_other_node`.
