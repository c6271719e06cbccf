# `expel` counts on a relay whose disk has just hung

Status: open

Script: `guard_counts_a_relay_whose_disk_just_hung`. Found by an independent tester, a model. It is what is left of K62.

**How it shows.** One of four relays' disks hangs a second before the last vote to expel another. The vote carries unforced, and the ledger halts until that disk works again.

**Cause.** A relay tests its disk once a heartbeat, and calls it stuck after 2.5 s. So its answer to the guard can be 7.5 s old, or more in a large committee.

**What no fix can cover.** A check comes before its vote, so a relay can always fail between the two, or just after. A disk that has hung for a second also looks like [a slow one that works](slow-disks-lapse-leases.md).

**What failed.** We had a relay answer only once a write that began after the question was on disk, or say after 10 s that it can't vote. Askers shared that write, which was a vote's if one came in time.
It is `experiments/fresh_disk_test.patch`. The table says how often one of four simulated relays was counted, without the patch and with it.

| Its disk | Questions | Asked directly | Asked through an entry |
|---|---|---|---|
| Hung 10 ms before | 8 | 8, 0 | 8, 0 |
| Syncs of up to 1 s | 24 | 24, 24 | 24, 24 |
| 2 s, and the others fast | 24 | 21, 18 | 20, 14 |
| 2.4 s, and the others fast | 24 | 18, 19 | 15, 8 |
| 3 s, and the others fast | 24 | 13, 17 | 16, 6 |
| 2 or 2.4 s on all | 24 | 24, 24 | 24, 24 |
| 3 s on all | 24 | 23, 24 | 24, 14 |

No hung disk was counted, and no lease lapsed between questions. But a working disk's answer took up to 7.4 s, and an entry's round lasts 5 s. So the guard would refuse votes that it rightly permits, and we took the patch out.
`network status` asks the same question, and would wait as long. Longer rounds might mend it, but two must fit an asker's 15 s. We didn't build those, flood the patch, or run it on real processes.

**What was done.** Where no relay would be spare, the command waits until every relay has tested its disk again, and then asks once more. That is 11 s with up to 25 relays, and 72 s at most.
So it no longer counts a disk that had hung before it was run. A disk that hangs during that wait still counts, and so do two that have just hung where one relay is spare.
This helps someone who acts on an outage. A disk that fails at a random moment is as likely as before to fall between the check and the vote.

**Tests.** `test_expel_does_not_count_on_a_relay_whose_disk_hung_just_before`, in `tests/cli/test_departures.py`, hangs a simulated disk at six moments of a heartbeat. It was not run on a real disk.
`test_a_relay_whose_disk_has_hung_tells_expel_that_it_cannot_vote` passes after 8 s, and is expected to fail after 1 s.
