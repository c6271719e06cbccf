# An entry gathers a busy gateway's frames

## Problem

A gateway at 100 queries a second missed its limit of 9 ms for each, and [relays cost twice what they did in 0.4.0](where-a-querys-cpu-went.md).
**We saved 5 to 8% of that gateway's CPU, and 11 to 22% at 10 queries a second. On a busy machine the 9 ms is still missed.** The peak's traffic gained little or nothing.

All runs had four cores of a virtual machine whose other cores were full.

## Counts

These are for each query at `39dfa0c6`, under the peak's traffic on a new network of 30 hosts, 30 relays and 400 gateways, with link delays. It is one run, with a timer round each callback, which adds to the times.

| | Forwarders | Ledgers | Hosts | Gateways |
|---|---|---|---|---|
| Frames read | 91 | | | 30 |
| Shares read | 17.5 | | 5.2 | |
| Writes | 117 | 16 | 31 | 10 |
| Timers of the lab's link delays | 118 | 16 | 31 | 10 |
| Beats and the clock's ticks | 7.5 | | 23 | 30 |
| Following the ledger, ms | | | 0.7 | 6.6 |
| All, ms | 41 | 20 | 21 | 29 |

- **The lab's link delays are over a quarter of the relays' CPU,** since each message then wakes its sender again. On 12 relays, side by side, relays took 38 ms with them and 27 without. Hosts took 20 and 16.
- **A quarter of the light gateways' CPU is following the ledger,** and nine tenths of that is the certificates' signatures. The library has no call that shares work between a check's two pairings.
- **Long prompts aren't what makes `experiments/heavy.py`'s second load dear.** Hashing and remembering one are 5% of the profile. At 10 queries a second, nearly every frame wakes the gateway by itself.

## The floor

`experiments/forwarding.py` gives the CPU for one frame. The ranges are of four runs, two before the small changes below and two after, which it couldn't tell apart.

| Frames a second | A bare loop that copies them, µs | A relay |
|---|---|---|
| 100 | 84 to 141 | 168 to 212 |
| 600, as at the peak | 44 to 61 | 94 to 111 |
| 20,000 | 17 to 19 | 24 to 29 |

So a query's 91 frames cost relays 9 ms at the peak's rate, and would cost 4.6 with no code of ours at all. They cost 2.4 ms on a relay that seldom sleeps.
**A light load's milliseconds therefore overstate what a full machine needs.**

Instructions hardly matter. Debian's optimised Python runs our code 28% faster in a loop, and saved each role only 3 to 6% in three runs.
We take the rest to be cold caches, but the machine has no counters to show it.

## What we tried

Each variant had its own network, beside its control on the same cores. The load was `heavy.py`'s, twice for 20 s, at 30 to 50 queries a second unless the row says otherwise.
Roles that a change didn't touch mostly agreed to 3%. Every answer was right.

| Change | Saved at the gateway | At relays | Kept |
|---|---|---|---|
| Each node naps for 30 ms times its share of a core (`experiments/naps.patch`) | 9 and 10% | 4% | No: first tokens come 20 ms later |
| Entries and middles gather frames for 50 ms | 10%. At 10 a second, 12 and 15% | 5%. At 10 a second, 5% *more* | No |
| ... for 100 ms | 11 and 12%. At 10 a second, 18 and 19% | 6%, and none | No: the longest pause passes 0.5 s at p99 |
| **Only entries gather, for 50 ms** | At 10 a second, 12 and 14% | 2% more | Yes |
| With that: fewer calls for a small message, a timer's writes leave at once, and a prompt's beginnings are stored in one step | 1%. At 10 a second, 3 and 4% | 0 to 4% | Yes. The three weren't timed apart |
| With both: text is written without waking the client's task (`experiments/writing-without-the-task.patch`) | None | | No |
| With both: entries gather for 100 ms | 0 and 3% | None | No |
| With both: nodes over a fifth of a core nap too | 1% | None | No |
| With both: frames every 0.6 s | 1 and 10% | 5 and 13% | No: [text lags more](what-a-query-costs.md#cpu), and a dead path is noticed later |
| Huge pages for each heap | 0 and 4% | 1 and 3% | No |

Gathering saves what a nap does, and delays no first token. An entry can tell those apart, since empty frames are too small for a signature. It gathers only on a link with 16 circuits or more, so a light user's frames never wait.
It acts on nothing that it didn't see before, and the host is told nothing.

**Doors must not gather.** Frames that left a door together would show an entry which circuits share it.
Nor may a heavy gateway ask its hosts for fewer frames, though it checks only every third: that would name it.

## Result

`08888f7c` and `ced62f8c` ran `heavy.py` in turn, through chat completions alone, on seeds 7101 to 7103. Every answer was right.

| ms a query | Before | After |
|---|---|---|
| 100 a second, 500 tokens: gateway | 10.4, 10.6, 10.7 | **9.9, 10.0, 9.8** |
| ... relays | 7.9, 7.9, 8.1 | 7.6, 7.5, 7.2 |
| ... hosts | 11.3, 11.5, 11.8 | 11.3, 11.1, 10.7 |
| ... an answer's longest pause at p99, s | 0.91, 0.90, 0.87 | 0.99, 0.99, 0.87 |
| 10 a second, 6,000 tokens: gateway | 25.7, 25.9, 27.3 | **21.0, 23.1, 21.2** |
| ... relays | 22.3, 23.5, 24.5 | 20.3, 23.4, 20.9 |
| ... hosts | 30.3, 32.3, 31.2 | 27.2, 30.4, 27.7 |
| ... an answer's longest pause at p99, s | 0.43, 0.42, 0.42 | 0.46, 0.47, 0.45 |

Hosts gained more here than side by side, so some of each gain may be the machine's.

Under the peak's traffic on 12 relays, two pairs ran side by side. The whole overlay took 70 ms for 75, and 81.5 for 81.9. Few of its gateways have enough streams to gather.
Added time at p99 was 3.2 s for 3.5, and 3.1 for 2.4, of about 700 queries each on a new network.

One run was packed much as `experiments/large/tenfold.toml` is: 100 hosts with 25 to a process, 8 relays, 80 gateways and ticks of 0.8 s. All 2,361 queries were right, and each took relays 14 ms, hosts 10 and gateways 12.
That plan's cores allow 30, 22 and 32. So small a run leaves out what a large roster and committee cost, and it had no cheats or churn.

## Relays on a fifth of a core

We looked for the forwarder's part in [that known issue](bugs/starved_relays_starve_their_ledger.md), and **fixed nothing.** Each row is one run of 50 s, on 30 relays at `39dfa0c6` with the shorter way through a link.

| | Blocks of 25 | Complete, of 1,375 | Cores: forwarders, ledgers |
|---|---|---|---|
| As it is | 15 | 178 | 0.055, 0.142 |
| Entries shed from 1.5 s of lag, not 0.25 | 12 | 515 | 0.057, 0.139 |
| ... again, beside the next row's network | 15 | 242 | 0.056, 0.144 |
| ... and the throttle ignores probes | 14 | 249 | 0.066, 0.132 |
| Forwarders get a scheduler's slice of 0.5 ms, and so run sooner | 6 | 670, and **573 refused for want of a lease** | 0.075, 0.122 |

The forwarders' share hardly follows the queries that complete, so cheaper frames would gain little. In the two runs that logged it, an entry's lag was 0.11 s at the median and 1 to 1.5 s at p90, and no bytes waited in its throttle at p90.
With later shedding, gateways took that lag for a full uplink or a dead path, and refused the queries themselves. What the forwarders gain by priority the ledger loses, so the cure that is left is a cheaper block.

## Cost

A gateway with about 48 streams or more gets its text in mid-answer up to 50 ms later. An entry holds at most 256 small frames.
