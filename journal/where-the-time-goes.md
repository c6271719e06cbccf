# Where a first token's time goes

**The question for many machines.** Among 3,000 hosts p99 was 1.9 s under 0.5.0, and among 80 it is 1.1. Nobody had attributed the large run's tail, and one machine is full at a sixth of the peak.
Which phases make the typical query and the slowest hundredth at full size, and are the machines busy or waiting?

## The method

`experiments/large/run.py` played `calm`: 2,000 queries a second, 3,000 hosts, 300 relays and 40,000 gateways, aged, with the `peak` profile, delayed links, 10% churn an hour, and 15% of hosts and relays colluding in many ways.
It ran on 118 virtual machines with 728 cores, whose speeds differ and whose traffic crosses tunnels. The figures are of the three minutes after the first cheats are out, with one epoch's turn.

The gateway's trace dates each attempt, and each host notes how long it had a request before it signed a token. `lab/bench/phases.py` joins the two, and a query's phases add up to its added time.
One thing is computed and not measured: a host's time is split between reading and the rest by its speed and the tokens that it lacked. The 1,000 busiest users' gateways have processes of their own and show no trace.
They send 30% of the queries, and their p99 was within 0.02 s of the rest's.

**The limit** is computed from the links' delays alone: four hops each way, the second of three shares to arrive, and the first reply. It assumes no slow relay, an endless cache and an idle middling host.

## Before: `06cc766c`

One run, on seed 7406, for 165 core-hours. Of 358,911 queries, 55 got a cheat's wrong answer and 5 failed as disproved. Every check held. The load was 0.15 s late at p99.

| Added seconds | Typical (p45 to p55) | Mean up to p90 | Slowest 1%, mean | The phase's own p99 |
|---|---|---|---|---|
| The load's lag, and the gateway's queue and choice | 0.013 | 0.012 | 0.05 | 0.10 and 0.06 |
| Detours, before the host that answers is asked | 0.015 | 0.021 | **1.02** | 1.02 |
| That host's paths, there and back | **0.246** | 0.256 | 0.51 | 0.96 |
| Fetching a listed text | 0.003 | 0.003 | 0.04 | 0.04 |
| The host's queue | 0.015 | 0.018 | 0.18 | 0.35 |
| Reading the conversation again | 0.068 | 0.057 | 0.42 | 0.65 |
| Reading a prefix that others had sent | 0.013 | 0.017 | 0.43 | 0.38 |
| A host slower or faster than the middling | 0.012 | 0.004 | -0.02 | 0.17 |
| **All: p50, p90, p99 and p99.9** | **0.38** | **0.84** | **1.97** | **3.67** |
| **The limit: p50, p90 and p99** | 0.17 | 0.22 | 0.26 | |

So the typical query takes 2.2 times the limit, and p99 7.6 times.

| Share of the time, in % | Relays' 54 machines | Hosts' 24 | Gateways' 40 |
|---|---|---|---|
| Computing: the median machine, and the busiest | 45, 58 | 37, 47 | 35, 50 |
| Some process waits for a core | 32, 64 | 12, 32 | 11, 35 |
| Some process waits for the disk | 0.6, 8 | 0.4, 1.3 | 0.3, 1.2 |
| One node sends, in KB a second: the mean, and the busiest | 356, 633 | 6, 41 | 0.4, 216 |
| Ready, in seconds from the start: half, 90%, the last | 38, 42, 47 | 69, 74, 74 | 241, 255, 275, with ageing |

Hosts' emulated models spent 17% of their time reading prompts, 32% writing and 12% on audits. The busiest host got 4.1 times the mean number of prompts.
Users' p99 was 1.8 to 2.2 s on 37 of the gateways' machines, and up to 2.6 on the other three.

**The machines mostly wait, and the tail is no slow machine's.** A typical query is on the wire for two thirds of its added time. The slowest hundredth were these:

| Share | Query | Why it was last | Seconds |
|---|---|---|---|
| 27% | A first turn whose prefix of about 5,000 tokens was not at its host. Those are 1.3% of all queries | More work | 1.4 to 1.9 of reading, often after a detour |
| 26% | A later turn of about 7,000 tokens, whose honest home had evicted it and declined | More work | 0.6 of detour, and 1.2 of reading |
| 20% | One that was asked of a colluder first, most with a cached prefix | A fault | 1.2 to 1.9 of detour |
| 7% | One whose host was silent | A fault | 1.7 to 2.2 of detour |
| 3% | A cache hit with no detour | Waiting for relays | 1.8 on its paths |

**No one cure is enough.** With any single phase set to zero, p99 stays at 1.5 s or more. Without all detours and all reading again it is 1.1 s, because the paths have a tail of their own.

- A third of all later turns read over 500 tokens of their own conversation again: 900 at the median.
- 7% of queries meet a decline, and doors turn away 6%. Each costs a round trip.
- We guessed that the paths' tail came from homes that had forgotten a text, and asked for it again. It doesn't: evicted turns' paths are as quick as others'.
  It is worst for a first turn's first attempt, with a p90 of 0.58 s against 0.37.

## After: `4386c6f6`

This commit has [hedges](hedging.md), [slots that follow later turns](slots-by-load.md), [the new order of reading](long-private-prompts.md) and [blocks in pieces](blocks-in-pieces.md), each chosen among 40 to 80 hosts.
One run, on the same seed and other machines, for 174 core-hours. Of 358,904 queries, 23 got a cheat's wrong answer, 19 failed as disproved and 3 ran out of time. Every check held.

**At full size it is no faster, and at the epoch's turn much slower.** The machines were worse too, and [that explains most of it](#the-codes-part-and-the-machines). The load was 0.38 s late at p99, and 2.3 s at the turn, so the turn's figures partly measure that.

| Added seconds | Typical (p45 to p55) | Mean up to p90 | Slowest 1%, mean | The phase's own p99 |
|---|---|---|---|---|
| The load's lag, and the gateway's queue and choice | 0.012 | 0.014 | 0.53 | 0.22 and 0.10 |
| Detours, before the host that answers is asked | 0.018 | 0.030 | **2.43** | 1.83 |
| That host's paths, there and back | **0.251** | 0.275 | **1.60** | 1.37 |
| Fetching a listed text | 0.006 | 0.007 | 0.08 | 0.20 |
| The host's queue | 0.021 | 0.029 | 0.31 | 0.56 |
| Reading the conversation again | 0.104 | 0.068 | 0.36 | 0.72 |
| Reading a prefix that others had sent | 0.012 | 0.020 | 0.22 | 0.52 |
| A host slower or faster than the middling | 0.006 | 0.003 | -0.02 | 0.17 |
| **All: p50, p90, p99 and p99.9** | **0.43** | **1.16** | **3.64** | **9.0** |

| | Before | After |
|---|---|---|
| p99 outside the 30 s of the turn | 1.91 | 2.32 |
| p99 within them | 2.25 | **7.22** |
| Prompts that hosts got in the turn's worst 10 s, over calm's | 1.04 | **1.5** |
| Cache hits, % | 82.1 | 79.8 |
| Hosts that read a prompt | 1.12 | 1.16 |
| Conversations that colluders read, % | 13.5 | **14.4** |
| Share of hosts' model time in prefill, % | 16.9 | 18.9 |
| The busiest host's prompts, over the mean | 4.1 | 3.8 |
| The median machine's computing, %: relays, hosts, gateways | 45, 37, 35 | 49, 42, 39 |
| ... and its waiting for a core | 32, 12, 11 | 37, 28, 8 |
| ... and for the disk | 0.6, 0.4, 0.3 | 0.6, 0.6, 0.1 |
| Hosts' machines that waited for a core over half of the time, in calm | 0 | 5 of 24 |
| Gateways' machines ready, s: half, 90%, the last | 241, 255, 275 | 264, 288, 334 |

**Why the last were last.** The turn holds most of them. There 125 hosts on each machine do an epoch's work at once, and five of those machines were already waiting for cores at about 40% use, so other tenants probably held them.
Hosts were then slow to reply, and got half as many prompts again, which took more of their CPU. A volunteer's machine has one host, but retries must not deepen this either.

**One thing is the new code's: about a point of cache hits.** We had also suspected hedges and ageing's filling, and simulations clear both.

## The code's part, and the machines'

[The scripts and the prototype](../experiments/short-turns-earn-no-slots.patch) are a patch. "Before" is `06cc766c`, and "after" is `245b2b5b`. Nothing here ran at full size again.

### Short later turns earn too many slots

These are **simulated** by the routing simulator: the peak with `modest`, two hours old, with 150 s of warm-up and 60 s measured. Every variant has the same drawn users, and undrawn users have only the past's last five minutes.
Each cell is one run on 160 hosts (seed 2), and then one on 300 (seed 1). Gaps under half a point of hits, 0.1 s or a point of conversations may be noise. Pinned tokens are the texts' bytes over four.

| | Hits, % | Slots a host | Pinned tokens a host, thousands | p99, s | Busiest host over the mean | Conversations that colluders read, % |
|---|---|---|---|---|---|---|
| Before | 86.6, 86.9 | 6.5, 6.2 | 11.6, 11.1 | 1.09, 1.09 | 2.1, 2.0 | 16.0, 18.3 |
| After | **85.7, 86.3** | 7.9, 7.5 | **15.0, 15.4** | 1.19, 1.09 | 2.0, 1.8 | 16.1, 17.0 |
| ... without later turns' demand | **87.0, 87.3** | 6.3, 5.8 | 11.7, 11.1 | 1.06, 0.99 | 2.0, 2.2 | 14.6, 16.7 |
| ... without `LINGERING`\* | 85.2 | 8.0 | 14.7 | 1.23 | 1.9 | 16.4 |
| ... with the old order, and declined prompts never abandoned\* | 85.5 | 7.9 | 15.0 | 1.16 | 1.8 | 15.4 |
| ... without hedges of an overdue token\* | 85.6 | 8.0 | 15.1 | 1.20 | 1.9 | 15.9 |
| ... without ageing's filling\* | 85.8 | 7.9 | 15.0 | 1.13 | 1.9 | 16.5 |
| **The prototype:** `WEIGHTS = {0: 0.0, 3800: 1.0, 6600: 3.0}` | **86.7** | 6.7 | 12.4 | 1.03 | 2.0 | 15.5 |

\* Switched off from the past's last five minutes on.

**Only later turns' demand matters.** It pins about 4,000 more tokens in each cache of 48,000. The full-size records agree: from 100 to 200 s, later turns hit 82.6% in the first run, and 81.4% in the second on the 19 machines that were not crowded.

**The prototype gives the point back.** The peak's later turns are many and short, and it counts only long ones. `bench`'s agents still get enough slots: their p99 was 0.90 and 1.11 s, against 0.83 and 1.24 (40 hosts, `peak-ram`, seeds 1 and 2).
The product has since [taken it](what-caches-can-reach.md#taken-short-later-turns-earn-no-slots), with the step at 2,200 tokens kept.

### Late hosts bring retries, as they did before

These are **simulated** whole nodes: 30 hosts, 24 relays, and 40 gateways that share 14 queries a second, all with listed texts. For 15 s some hosts send everything 1 to 3 s late, or run for only 0.05 s in every 1 to 3.
Each cell is the prompts that hosts got for a query, and p99 to the first token. It is one seed of 210 queries, so p99 is rough. No query failed.

| | Before | After | After, without hedges of an overdue token |
|---|---|---|---|
| No host is late | 1.10, 1.2 s | 1.02, 0.8 s | 1.02, 0.8 s |
| A fifth send late | 1.46, 2.8 s | 1.37, 2.3 s | 1.38, 2.2 s |
| A fifth hardly run | 1.50, 5.0 s | 1.40, 3.0 s | 1.40, 3.5 s |
| All send late | 3.41, 12.7 s | 3.46, 12.8 s | 3.45, 12.8 s |
| All hardly run | 8.1, 17.2 s | 8.5, 18.1 s | 8.4, 17.1 s |

**So it is the old retries, and not hedges.** A late fifth brings a third more prompts under both commits, and a query stalls about once when all are late. Hosts that hardly run also decline each query five times.
Each light gateway has a retry budget of its own, so nothing limits their sum. That is still open, and we tried no cure.

**The turn's sweep of the bulletin costs little more.** Among 3,000 hosts and 4,500 texts it took a host 0.18 to 0.19 s of CPU before, and 0.19 to 0.24 s after (four runs of each, on a busy machine). We timed no other work of the turn.
For 125 hosts that is about 25 s of one machine's CPU within 18 s. At the turn that gives texts their seed it has risen from about 0.3 s to 0.55, but both runs saw only a network's first turn.

### The rest was the machines'

- **Fetches of listed texts did not rise.** That phase is the time from a request's arrival until its host has the text, so it includes any wait for a core. Homes need no fetch, yet on the five crowded machines 5 to 14% of their turns took over 0.08 s there.
  On 15 of the other 19, at most 0.2% did. In the simulator, borrowed texts fell from 15 and 23 in 1,000 queries to 9 and 14.
- **Those five lost 8 to 22% of their later turns to other hosts,** and the other machines 5 to 7%. Each such move is a further reader and a cold cache.
- **Colluders read more while hosts were late, and not otherwise.** Counting only each stretch's turns, they read 11.1% of conversations in the first run's last 80 s, and 10.9% in the second's.
  From 100 to 200 s it was 11.3 and 11.5%. In the second run's turn they read 13.3% of first turns, against 11% around it.

## What stands in the way

| Of p99's 1.9 s | What limits it | The measurement |
|---|---|---|
| Reading a conversation again | A cache of 48,000 tokens. A second copy would be a second reader | A third of later turns miss over 500 tokens |
| Reading a rare prefix | The sharing lot | 1.3% of queries are 27% of the slowest |
| Detours among colluders | Each earlier hedge gives colluders more to read | [Hedging](hedging.md) |
| The paths' own tail | [Lying relays](the-tail-of-the-paths.md), in nine simulated cases of ten. Quicker repairs gain under 0.1 s | 0.96 s at p99, against the limit's 0.26 |

So keeping liars off the paths comes next, and then a limit on retries at late hosts.
