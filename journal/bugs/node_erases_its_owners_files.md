# A node erased its owner's files

Status: fixed

Script: `node_erases_its_owners_files`. Found by an independent tester, a model.

**How it showed.** A gateway was started with `--dir` in a folder of documents. It overwrote and deleted all files in `conversations/`, and removed `rehearsal-notes/`.

**Cause.** Two clean-ups went by a folder's name alone: that of 0.6.0's register, and that of an upgrade's trial copies.

**Fix.** The first erases only the register's own files. The second removes only a folder that has a trial's name and a node's settings. And no new node is made where it would replace a file, such as `network` or `source`.
Refusing every folder that isn't empty would have broken those who keep a log or a join file there.

**Tests.** `test_an_upgrade_erases_none_of_the_owners_files` and `test_a_new_node_replaces_and_removes_none_of_its_owners_files`.
