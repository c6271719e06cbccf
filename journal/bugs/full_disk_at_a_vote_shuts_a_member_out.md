# A disk that was full at a vote shut a member's gateway out

Status: fixed

Script `full_disk_at_a_vote_shuts_a_member_out`. Found by an independent tester, a model.

**How it showed.** A relay's disk was full for 20 s, in which the network was made private. Two minutes later the gateway beside it still got `new_link_needed`, and `network share` refused.

**Cause.** The relay tried once to save the secret, and the gateway and `share` read that file. It also saved it on its event loop.

**Fix.** A thread saves it, and tries again every 2 s.

**Cost.** While the disk is full, only the log says why. A power cut in the moment before the first save loses this node's copy, which it is told again.

**Test.** `tests/node/test_secrets_file.py`.
