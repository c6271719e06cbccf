# Gateways short of CPU

*Hand-overs are [no longer put off](reading-the-roster.md).*

Its `Stopwatch` has been replaced by [one clock](one-owner-of-time.md). The rest stands.

## Problem

[The peak's thirty minutes](the-peak-among-colluders.md) left four faults, all on crowded gateways: two endings past their deadline, heavy users refused for a full uplink that was not full,
seconds of delay at each epoch's turn, and memory that was still rising.

We reproduced them on one machine, with 3,000 hosts (250 to a process, which share a follower), 40 relays, a committee of 25, link delays and epochs of 4 minutes. A process was starved by stopping and
continuing it every 30 or 40 ms. The machine was busy with other work, so most pairs ran side by side. 152 relays did not fit on six cores. The scripts are not kept.

## Late endings

A real gateway held 500 streams, and a deadline fell due every 20 ms while a fault struck. Times are its HTTP client's. Each figure is one of three pairs.

| Fault, and the gateway's CPU | Late, of 250: before | Now | Worst, s: before | Now | Longest turn of the loop, s of CPU: before | Now |
|---|---|---|---|---|---|---|
| All entries lost, a third of a core | 115, 159, 117 | **0, 0, 0** | 1.30, 1.66, 1.42 | In time | 0.30, 0.39, 0.36 | 0.05, 0.07, 0.08 |
| All entries lost, not starved | 18, 8, 77 | **0, 0, 0** | 0.23, 0.14, 0.87 | In time | 0.33, 0.28, 0.23 | 0.13, 0.09, 0.08 |
| A pause of 1.5 s, a third of a core (of the 140 due after it) | 12, 10, 22 | **0, 0, 0** | 0.26, 0.17, 0.40 | In time | 0.17, 0.12, 0.21 | 0.06, 0.07, 0.07 |
| One entry lost, a third of a core | 23, 9, 50 | 7, 4, 2 | 0.10, 0.14, 0.26 | 0.06, 0.09, 0.01 | 0.10, 0.10, 0.14 | 0.11, 0.12, 0.08 |

A lost link told all of its circuits in one call. Each sealed new onions, or ended its attempt and opened an audit. After a pause every stream's timeout was due, and could fire before the frames in the socket were read.
Deadlines waited behind all this, and an ending needs further turns to reach its client.

| Option | Result |
|---|---|
| A wider margin | Not tried. It takes time from every query, and the pile grows with the streams. |
| Check deadlines between callbacks | Not tried. The reply would still wait for the next long turn. |
| **Queue the timers that are late, and work them off 20 ms at a time, after reading** (`Pacer`) | The table. Deadlines bypass the queue, and a lost link tells one circuit a callback. |

**It is not a guarantee.** Reads, writes to clients and Python's collector still make a turn of up to 0.2 s of CPU. With 600 streams on a machine so crowded that the process got as little as a tenth of a core, endings were
up to 0.8 s late, and once 1.9 s. Before, those runs gave up to 3.4 s. We can't show that the large run's two endings had this cause. Their processes held 257 gateways and ran 2 s late.

We had suspected the ledger's catch-up, and it is small: a page of 500 KB takes 44 ms, and a snapshot with its save and pool 34 ms at 3,000 hosts. At 30,000 that snapshot takes 0.3 s in one go, which we left.

Reading the code showed two ways to be *complete* after a deadline. The last look at the clock came before that catch-up, and the HTTP reply was written a turn later with no look at all. Now the clock is read
last in the core, and again just before the ending is written.

## Heavy users

One gateway had the traffic of the peak's heaviest user, about 38 queries a second with its burst. Its loop slept for a random time in each turn, as if it had neighbours. It used a fifth of a core.

| Refused, of about 750 | Turns of 40 ms | Turns of 100 ms |
|---|---|---|
| Before | 43%, 40% | 78%, 79% |
| Several queries admitted a turn (one run, with an earlier draft) | 0 | 18% |
| **... and the uplink timed by a `Stopwatch`** | **0, 0** | **0, 0** |

There were two causes. The queue admitted one query a turn, which is 25 a second at 40 ms, and then refused under the last cause that it had seen. And the uplink took late echoes for a slow link, so its window shrank to
the least. QUIC likewise takes an endpoint's own delays out of its round trips. The `Pacer` cures the first, since it runs callbacks without a delay until its stretch is over.

- In a third pair our own network's ledger stalled, on the crowded machine, and both versions were refused for that. In three of six earlier runs, at that machine's busiest, the new version refused 17 to 23%, where the old refused 57 to 79%.
- **Vanishing is no cause by itself.** With a silent entry, neither version refused anything. With a sixth of the hosts and three relays frozen and no neighbours, one pair refused nothing. With turns of 40 ms as well, the old refused 50% and the new none.
  In two more pairs the entries' rate limit refused some of both, since the two gateways shared an address, and in one the ledger stalled.
- Our first draft never shed load: with a quarter of a core, it completed everything after a median of 17 s. Nothing but `uplink_full` had told it that the CPU was full. A query that gets its turn 50 ms late now waits for
  `processor_full`, and is refused as for anything else that is full. A completed query costs 10 ms either way.
- A few small uploads behind someone else's queue also counted as a full uplink, and hid an outage. Ending that broke the test of overloaded relays, where slow echoes had held gateways back by accident. At relief they doubled their windows each
  round trip, and relays stayed behind for 12 to 18 s. After `relays_full` the window now grows by one a round trip, and they are clear in 9 to 12 s on the same four seeds (simulated).

## Epoch turns

| At a turn, with 3,000 hosts | CPU |
|---|---|
| A gateway in its own process, before the change | 7 ms for the hand-over. No turn of its loop took over 0.06 s in those five minutes. |
| The same, timed by parts, for 151 seats | 2 ms for the certificate, or 11 with 101 new keys, and 3 ms to count the jurors |
| A host in its own process | Not to be seen beside its usual 2 ms a second |
| A relay's ledger process | About 40 ms |

**So a gateway with its own process is spared.** The large run's delay was 257 of them doing this within the same 8 s, in a process with little to spare. They then all fell due for their next check together, two minutes later.
An idle gateway now puts off one hand-over with its other heads, and still checks it against the committee that it ends.

| 257 gateways on at most 0.4 of a core, in the 15 s around the hand-over; three pairs | Before | Now |
|---|---|---|
| Longest turn of the loop, s | 2.4, 2.2, 1.1 | 0.27, 0.20, 0.12 |
| Median first token in the worst 5 s; calm is 0.25 | 3.2, 3.2, 1.4 | 0.34, 0.30, 0.40 |

The `Pacer` alone gained nothing here: both versions stalled for 7 s. In two more pairs the machine had already swamped both before the turn.

**The bytes.** The epoch's record is 22 KB, and new keys add 130 KB over the next five minutes, so a gateway gets about 50 KB more in that first minute (computed). A process that runs seconds late also asks for the same page again each second, and every
relay answers. In the minute after a turn here, a stalled process got about 137 KB a gateway, and one that kept up 68. We infer that the large run's 140 KB were these two together.

## Memory

Eight relays, eight hosts and two gateways ran for 97 minutes at the peak's load a host, with churn and epochs of a minute.

| Private MB, in minute | 4 | 30 | 60 | 75 | 97 |
|---|---|---|---|---|---|
| Forwarder | 40.0 | 40.4 | 40.5 | 40.6 | 40.7 |
| Ledger process | 39.0 | 39.4 | 39.7 | 39.8 | 40.0 |
| Host | 42.3 | 45.0 | 45.4 | 45.6 | 45.6 |
| The busier gateway | 45.1 | 53.9 | 62.8 | 60.3 | 62.8 |

Hosts level off after the 20 minutes for which they keep conversations, and gateways after the hour for which they keep hashes. So a run of 30 minutes can't show either as flat.
A relay's two processes still gain about 0.8 MB an hour. The ledger's cache of 8,192 checked signatures was filling at about that rate (computed), so we changed nothing. With 3,000 hosts they stayed at 126 to 128 MB from their seventh epoch to their fifteenth.

An embedded gateway went from 3.3 to 4.1 MB in its first epoch, and to 4.6 after 40 minutes. We infer that the step is old records of hosts, which its pool keeps when their keys change, and the slope its hashes.
