# The remedy for a lost operator key left a node that could not start

Status: fixed

Script `lost_operator_key_remedy_leads_nowhere`. Found by an independent tester, a model. It deletes `node.key`, as the old message said, and `lost_operator_key_remedy_as_printed` follows the new one.

**How it showed.** The owner was told to delete `node.key` to begin as a new node. The next start made an operator key, and ended with "can't read node.key" and no remedy.

**Cause.** A node key is made only in a folder without settings, so that a lost one is never replaced in silence. The message overlooked that.

**Fix.** The remedy is to move the folder away, since its invitation and votes are the old node's too. A folder with settings and no `node.key` is refused before any key is made, with the same remedy.

**Test.** `test_a_lost_key_is_not_replaced_in_silence_and_its_remedy_works` in `tests/node/test_operator_key.py`.
