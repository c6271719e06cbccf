# Nodes with swapped keys were told to wait

Status: fixed

A tester, a model, whose part was the operator's tools, found it with the script `swapped_keys_are_told_to_wait`.

**How it showed.** A backup has two files called `node.key`. Restored into each other's folders, the host and the relay never served. One said to leave it running, and `doctor` passed both.

**Cause.** A folder's operator was compared with the ledger's record of its key, and its role was not.

**Fix.** Another role is the problem `wrong_key`. Two hosts' keys can't be told apart so, and needn't be: each then runs as the other.

**Test.** `test_a_folder_with_another_roles_key_says_so`.
