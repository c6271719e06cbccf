# Relays short of CPU

*The scripts named here ran last at commit `7632f51`.*

## Problem

On machines that neighbours starved, release 0.2.0 failed 6% and 25% of queries, where 0.1.0 only slowed.

    python experiments/paths/starved.py 0.5 0.4 0.35 0.3 [--python OTHER_RELEASE/bin/python]

This runs 30 relays as real processes under the peak's traffic for 36 hosts, 25 queries a second, with link delays. After the warm-up they all share that
fraction of one core, for 30 s and 754 queries. The machine was crowded, and each cell is one run. Runs of one cell differ by up to half, and by more at 0.3.

| Median added seconds, and failures | 0.5 of a core | 0.4 | 0.35 | 0.3 |
|---|---|---|---|---|
| 0.1.0 | 0.34 to 0.37; none | 0.58, 0.67; none | 0.80, 0.81; none | 1.6; 1 |
| 0.2.0 | 1.14; none | | 6.0; **278** | |
| Fewer frames, and shedding by the real wait | 1.02, 1.18; none | | | |
| ... and no quotes or moves | 0.77; none | | | |
| ... and the ledger's process yields | 0.53; none | 0.90; none | | |
| Today, with later routing too | **0.46**; none | **0.65**; none | **0.89**; none | 1.5; **8** |

Within 5 s of relief the median was 0.20 to 0.23 s, as on free CPUs. Smooth text returns within 10 s. While relays are starved, text lags by about 1.3 s.

## Three causes

**A relay measured how long it had been busy, and not how long work waited.** Any run of turns over 50 ms counted as being behind by its whole length. So a relay
whose cells waited 0.1 s refused every new prompt after a second. A refused gateway then waits for its next ticket, for about 4 s. We had looked for a
queue of seconds in the relay, and by the code it is this wait, at the gateway. With all relays in one process, 0.2.0 refused 170 queries so at 0.35.

Timing a turn also misses the wait for a CPU, which comes before the turn. The measure is now how late a timer fires. At five times its capacity a simulated relay
delivers 76% of it, as before.

**There was nothing to give up but queries.** 0.2.0 sends a frame every 0.4 s where 0.1.0 sent one every 1.6 s, and frames are two thirds of a relay's cells. A door that is
behind now asks its hosts for the old spacing, which takes frames from 24 a query to 14. Only doors ask. A flag from the entry would relieve both hops, but would let an entry
mark a query for a colluding host.

We expected that to be the cure, and alone it gained nothing.

**An idle relay costs twice what it did:** 14 ms a second against 7, at 30 seats. In this test that is most of the budget. Pairings are 4 ms, as before. The rest is heartbeats, five
a second each way, and the ledger's own process, which reads its store through the forwarder five times a second. Each block has all relays check pairings at the same
moment, ahead of first tokens. The ledger's process now has a niceness of 5.

| Tried | Result | Kept |
|---|---|---|
| `SCHED_BATCH` for the ledger's process | 1.10 s at 0.4, where niceness gave 0.90 | No, and only Linux has it |
| A fifth of the heartbeats | 0.56 s at 0.5, against 0.77 | No: it would delay the warning that the ledger is near halting |
| A cache of recent values in the ledger's process | No better at 0.3: 15 and 271 failures | No |
| ... with a niceness of 2 | 66 and 236 failures | No |

## What remains

Below about a third of a core for 30 relays, the ledger gets too little to keep leases, and queries are refused with `no_committee_majority`. 0.1.0 lasts a little
further. Only a cheaper idle ledger would move that edge.

## What a block costs a seat

The target is a block every 3 s from 30 relays on a fifth of a core. That gives each relay 20 ms a block, for its users too. At commit `39dfa0c6` an idle one took 25: 21 in the ledger's process and 4.5 in the forwarder.
The ledger's profile is flat: the interpreter 40%, signatures 27%, the kernel 22% and SQLite 2%. Two certificates take 4 ms, two votes 1, running the proposal 1.8, and the three writes about 4. These are single runs.

So we took parts out, to see how much a cure would need. Each figure is one run of [the script of a tester, a model](bugs/starved_relays_starve_their_ledger.md), for 60 s and 1,625 queries. The target needs 20 blocks at least.

| Change | Blocks | Complete | Kept |
|---|---|---|---|
| None | 16, 16, 15 | 239, 78, 132 | |
| [Writes that cost a third less](one-sync-a-write.md) | 14, 14, 16 | 137, 100, 151 | Yes, for slow disks. The script doesn't ration the store's thread, so it can't show this gain |
| ... and a fifth of the heartbeats | 17, 17 | 225, 155 | No. It still misses, and seats would learn of slow links and silent relays five times later |
| ... and no certificate checked, nor any `floor` written | 25 | 314 | No. It is only a bound |

No query was refused for want of a lease in any of them. Only the last row is fast enough, and it gives up safety. The library's two pairings can't share their last step, and links can't replace certificates,
since each seat would then hear every vote. What is left to try is a smaller committee, which makes draws less safe, or a seat that is not written in Python.

Until this work, `experiments/lane.py cores` left relays' other threads on free cores. One run used 0.35 of a core where it was asked for 0.2, so read its `ledgers_cores` and `forwarders_cores`.

## Idle savings

| Change | Gain | Kept |
|---|---|---|
| A node that a read has woken writes without another turn of the loop | 2 to 5% of an echoed message's 200 µs, in three pairs of runs | Yes |
| Gateways don't look for a `leave` file, and others look every 5 s | 0.5 of a gateway's 0.9 wake-ups a second (computed) | Yes |
| Hosts follow the ledger lazily | One pairing in 8 s, a fifth of an idle host (computed) | No. A host must see a call, a probe's summons or a new door within seconds. |

## Bytes

With no quotes or moves, relays send 33.8 KB a query on these 30 relays after 100 s of warm-up, of which about 3 are the ledger's. Text lags by 0.33 s at p99. Shares are two thirds of the rest.
We didn't compress them. An entry sees a share's size, so whoever can put text into an agent's context could then guess the secrets beside it.
