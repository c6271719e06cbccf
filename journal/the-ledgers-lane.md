# The ledger's lane

**Problem.** Every vote, store read and sync crossed the forwarder's loop, about 20 turns a block, and votes queued behind users' bytes. With ten forwarders
full, a study of 0.4.0 found blocks up to 25 s apart, and leases held 54 to 69% of the time.

**Design.** [The manual](../docs/ledger.md#the-lane) has the rules. These were the choices. The other options were reasoned about, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who accepts on the one port | The forwarder, which reads a byte and passes the descriptor. Each stage of opening is bounded, and evicts from the address that holds most | The ledger: every user's connection would cost it time. A second port: addresses are in released genesis files |
| Two ledgers on one store | The child inherits the folder's lock, and dies with its parent | A second lock, which commands would have to learn of |
| A paused forwarder | The ledger reads its state in `/proc` before it sends or hears | Missed pings alone, which can't tell paused from full. They remain for a hang |
| A long step | The watchdog counts only time in which the process is idle, up to 10 minutes | Doubling its patience, which still kills several times |
| Seeing the uplink's queue | One-way delay of probes on the lane, the median of five relays | The kernel's smoothed round trips, which lag on thousands of sparse links, and can't be simulated |
| Holding users back | Pacing bytes under the cipher, and refusing queries by the wait | Only refusing: one share of 1 MB fills a slow uplink for seconds |
| CPU | Equal niceness. The ledger had 5 | A nicer forwarder, whose frames would wait for every block |

**Measured** with `experiments/lane.py`: ten relays on four cores of a busy machine, for 30 to 50 s. **Each cell is one run,** not three in alternation.
The second run of a pair is of a later commit, whose paths have a middle relay and so carry more bytes a query.

| Shortage | Longest gap, s: 0.4.0 | Lane | Time with a lease: 0.4.0, lane | Complete: 0.4.0 | Lane |
|---|---|---|---|---|---|
| `forwarders` | Not run with this meter | 2.0 | 100% with the lane | | 48 of 60 |
| `uplinks --rate 40 --prompt 16000`, at 1 Mbit/s | 10.1 | 2.4, 2.3 | 100%, 100% | 495 of 1,179 | 426, 275 |
| `cores --rate 25`: a fifth of a core for all ten | 3.6 | 2.6, 2.3 | 100%, 100% | All | All |
| `disks --rate 1`: syncs of 1.5 s | 30.1 | 16.1 | 40%, 80% | 20 of 50 | 49 |

**Cost.** A relay's two processes take 58 MB (PSS) where they took 47. The new program spends about 0.5 s on imports, and the store is checked twice at a start.
A relay has one more link to each seat, and a seat to each relay. A full uplink carries 0.7 to 0.8 of its rate, where it carried 0.97. With the uplink full, ten relays used
0.29 of a core for 0.25. A new relay sends 2 Mbit/s at first, and doubles that in about 0.6 s while bytes wait.

**What failed.** The first throttle sent one probe at a time and only cut its limit. It passed on real uplinks, whose queue ended at 2 s. Against a model with an endless
queue it let 34 s build up, since each cut waited for probes that were stuck in that queue. Probing all five while bytes wait, and dividing the rate by the queue's length, made that 1.6 s at the onset and
0.4 s afterwards. At 0.5 Mbit/s the onset still queues 7 s. A route that grows by 0.4 s passes for a queue, and holds users near the least rate for 15 s.

**Slow disks.** The lane alone did nothing for them: 31 of 50 queries were refused. A block takes seven syncs, since the `floor` file adds two to two of its three commits.
The next block was dated while the last one's three were under way, so a head was about 21 s old before its successor came. Now a view's clock starts when the disk has caught up.
In simulation no lease lapses then. On real processes one gap of 16 s remained, until the changes [below](#slow-seats).

**Moved relays** came back later at first. Heartbeats had opened the forwarders' links, over which addresses are sought. Relays now dial as they start, and the lane dials a guess as it comes. When 12 of 13 move, their lanes are whole in 2.5 s. Service still takes over 16 s there, as the seats wait until 9 s for witnesses.

**Not tried.** Shallow queues that drop packets, full downlinks, and macOS.

## Slow seats

**Disks.** A turn's writes now share a commit, and the `floor`'s draft is synced beside that, so a block takes five syncs. A seat adds its own votes' wait to its timeouts. We rejected the last block's duration as that measure,
since colluding leaders could lengthen it. With syncs of 1.5 s, two runs of 90 s had a longest gap of 7.6 s, held every lease, and completed all 90 queries. The three changes were not measured apart.

**CPU.** Thirty idle relays use 21 ms each for a block, or 0.32 of a core. Signatures are 6 ms of that. So on a fifth of a core they can't keep the pace, and what the ledger takes is lost to users.
Traces showed two faults beside that. Lateness made seats send more: offers, requests for the block, and votes to all. And a forwarder that got no turn for 15 s was taken to hang, which stopped its ledger.
Each figure is a run of 60 s with 1,625 queries, on a machine whose other load varied widely.

| Thirty relays on a fifth of a core | Blocks | Complete | Refused for want of a lease |
|---|---|---|---|
| 0.4.0 | 5 | 1,083 | 409 |
| The lane | 7, 12 | 294, 515 | 425, 0 |
| Timeouts add the seat's own wait | 8, 7 | 142, 352 | 92, 406 |
| ... with fewer offers and requests | 5 | 106 | 904 |
| ... and two fifths of the heartbeats, not kept | 7 | 591 | 287 |
| Six times the wait, for offers, requests and repeats too, and a pause before proposing | 10 | 211 | 0 |
| ... and a busy forwarder is not hung | 11, 10, 10 | 346, 317, 222 | 0, 0, 0 |
| ... with a third of the pause, not kept | 10, 11 | 126, 158 | 0, 327 |
| ... with two thirds, and no more time for absent leaders, not kept | 8, 9 | 107, 158 | 188, 274 |
| **Sixfold only for the wait for a CPU** | 8, 10, 9 | 216, 156, 233 | 0, 0, 0 |

**A wrong step.** We first took six times the disk's wait too. A tester, a model, showed that two withholding leaders of 13 then lapsed leases at syncs of 0.15 s. A timer now tells the two waits apart.

**Cost.** Starved relays complete a fifth of what 0.4.0 did. With syncs of 0.15 and 0.5 s, those two leaders make gaps of up to 8.5 and 16 s in simulation, where they made 6.2 and 8. Beside starved seats each can cost up to 14 s (computed).
The pause took ten relays on a fifth of a core from a longest gap of 2.3 s to 3.2. A seat whose waits are under 0.1 s behaves as before.
