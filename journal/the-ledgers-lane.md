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
In simulation no lease lapses then. On real processes one gap of 16 s remained, which we have not traced. Fewer syncs for the `floor` would be the next step.

**Moved relays** came back later at first. Heartbeats had opened the forwarders' links, over which addresses are sought. Relays now dial as they start, and the lane dials a guess as it comes. When 12 of 13 move, their lanes are whole in 2.5 s. Service still takes over 16 s there, as the seats wait until 9 s for witnesses.

**Not tried.** Shallow queues that drop packets, full downlinks, 151 real seats, an epoch's turn at which thousands of lanes open, and macOS.
