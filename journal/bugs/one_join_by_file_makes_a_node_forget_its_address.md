# One start with a join file made a node forget its address

Status: fixed

An independent tester, a model, found this on real processes, with the script `one_join_by_file_makes_a_node_forget_its_address`.

**How it showed.** A node's usual command had an `https` address. After one start with a file, that command failed whenever the site was down.

**Cause.** Our own fix, which let a node start without a file that had worked, noted the file in the place of the address.

**Fix.** The folder keeps the digests of the last 16 sources.

**Test.** `test_a_start_with_another_join_file_does_not_make_a_member_forget_its_usual_one`.
