# One sync for each write of a block

**Problem.** With syncs of 3 s, relays held a lease for about half of the time. A block has three writes: the vote to notarize, the vote to finalize, and the commit.
The last two also replace the `floor`, and then waited for its folder's sync as well. A head is dated before its own two votes, and must last through its commit and the next block's votes.
That made eight syncs, or 24 s of a lease of 20.

**Design.** The `floor`'s draft has a fixed name. The draft, its folder and the store are synced at the same time, and the draft is then renamed. A power cut can undo only that rename:

| What is new in the mark | After such a power cut |
|---|---|
| Only a vote to finalize | The next start takes the vote from the draft. If the store's commit had not ended, the vote never left, and its certificate is true anyway |
| Only the next block, with or without a checkpoint | The `floor` is one block behind, as it could be before. The block is in the marks of those who finalized it |
| Anything else, such as a loss, a leap, or a block and a vote together | Nothing is undone, since the folder is synced once more, as before |

So a head must last five syncs, or four since [slow disks share one](bugs/slow-disks-lapse-leases.md). SQLite also empties its log about every 125 blocks, which takes three more (computed from 8 pages a block). It now puts that off while commits take over 1 s, up to 128 MB.

**Measured** on six real relays, with an epoch's turn in each run of 150 queries. The two sides ran at the same time, three times.

    unshare --net python experiments/lane.py disks --relays 6 --rate 1 --sync 3 --seconds 150 --devnet '--set epoch_seconds=100'

| | `39dfa0c6` | One sync a write |
|---|---|---|
| Median gap between blocks, s | 15.1, 15.1, 15.1 | 9.1, 9.1, 9.1 |
| Longest gap, s | 21.1, 21.1, 21.1 | 9.7, 11.4, 9.6 |
| Time with a lease, at the worst relay, % | 53, 56, 59 | 100, 100, 100 |
| Complete | 101, 106, 103 | 150, 150, 150 |

That meter delays each call by itself. A disk that takes simultaneous syncs one after another gains nothing. The runs were too short to reach the log's limit.

**CPU.** A block's three writes took 3.5 to 4.2 ms before. New threads for each write made that 4.6 to 6.2, and a lasting pool 2.4 to 3.0. Each is from three loops of 300 blocks or more.

**Options that were only computed.**

| Option | Syncs that a head must last | Why not |
|---|---|---|
| No mark at the commit | 7 | 21 s |
| ... and the commit joins the next vote's write | 6 | 18 s, and an anchor can cost 2 more |
| The `floor` overwritten in place | 5 | One power cut could tear every relay's, and two slots in the file would be a new format |
| Blocks dated ahead by the seat's wait | As before | It lengthens leases |

**What remains.** In simulation, on three seeds, seven relays keep their leases at 3.7 s. With two of them paused they keep them at 1 s, and lose them on two seeds at 2 s.
Two votes that are each on disk before they leave take four syncs of every lease, so no such design outlasts syncs of 5 s.
