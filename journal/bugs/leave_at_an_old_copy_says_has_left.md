# `leave` at an old copy said that the node had left

Status: fixed

A tester, a model, whose part was the operator's tools, found it with the script `leave_at_an_old_copy_says_has_left`.

**How it showed.** A host was moved by copying its folder. `leave` at the old machine said "The host has left", and the host went on serving.

**Cause.** No one held the old folder's lock, so the command signed the departure itself, and reported the first block that showed it. The running copy then joined again.

**Fix.** Where nothing ran in the folder and the node was still listed, the command watches for four fifths of a lease. If the node is back, it fails, and says where to run it.

**Cost.** Such a `leave` takes 16 s longer. A stopped host is withdrawn within a minute anyway, so that is mostly a stopped relay's.

**Test.** `test_leave_at_an_old_copy_says_that_the_node_runs_elsewhere`.
