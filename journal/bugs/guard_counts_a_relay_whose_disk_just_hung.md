# `expel` counts on a relay whose disk has just hung

Status: no fix is possible

Script: `guard_counts_a_relay_whose_disk_just_hung`. Found by an independent tester, a model. It is what is left of K62.

**How it shows.** One of four relays' disks hangs a second before the last vote to expel another. The vote carries unforced, and the ledger halts until that disk works again.

**Cause.** A relay tests its disk once a heartbeat, and calls it stuck after 2.5 s. So its answer to the guard can be 7.5 s old, or more in a large committee.

**Why no fix is possible.** A check comes before its vote, so a relay can always fail between the two, or just after. A disk that has hung for a second also looks like [a slow one that works](slow-disks-lapse-leases.md).
Waiting and asking again would pass the script, and only move the gap. A fresh write for each question would narrow it by some seconds, but let strangers make every relay sync. We built neither.

**Test.** `test_a_relay_whose_disk_has_hung_tells_expel_that_it_cannot_vote` passes after 8 s, and is expected to fail after 1 s.
