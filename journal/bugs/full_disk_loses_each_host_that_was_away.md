# On a full disk, a gateway lost each host that had been away

Status: fixed

Script: `full_disk_loses_each_host_that_was_away`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** Two hosts were unlisted over a night, and returned. The gateway's disk was full, so they got no prompt, and tool calls were refused.

**Cause.** Only a finished write gave a permission back, though the disk had never lost it.

**Fix.** The gateway allows whoever is in memory, on the disk, and in any write under way. That alone fails if the write that sticks is the one that drops the host. So the disk loses an operator only in a second write, which begins
once a first has shown that there is room. The same goes for an entry that was away. And no entry is given up while a write is stuck.

**Cost.** One more write for each departure. Among over 256 operators it waits for the next batch, so there a disk that fills between two batches still loses the few who left in the first.

**Test.** `test_on_a_full_disk_hosts_that_were_away_read_again`.
