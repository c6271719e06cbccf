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

## The whole peak: `df1e2b76`

This commit adds [complaints at doors](complaints-at-doors.md), [kept routes](keeping-routes.md), [fewer slots for short turns](what-caches-can-reach.md) and [hosts that don't sweep the bulletin](finding-ones-slots.md#only-texts-that-it-holds-or-could-fetch).
It is one run of `peak`, with its faults, on another seed and other machines. The table is of seconds 180 to 440: after the first cheats are out, with one turn and one destroyed machine, and before any outage. The load was 0.11 s late at p99.

**The first turn's spike is gone, and calm is no faster than at `06cc766c`.**

| Added seconds | Typical (p45 to p55) | Slowest 1%, mean | ... in the redraw's minute | The slowest's longest phase, % |
|---|---|---|---|---|
| The load's lag, and the gateway's queue and choice | 0.011 | 0.02 | 0.70 | 0 |
| Detours, before the host that answers is asked | 0.010 | 0.79 | **1.66** | 27 |
| That host's paths, there and back | **0.224** | 0.44 | **1.65** | 8 |
| Fetching a listed text | 0.003 | 0.05 | 0.03 | 0 |
| The host's queue | 0.013 | 0.33 | 0.14 | 5 |
| Reading the conversation again | 0.090 | 0.66 | 0.29 | 30 |
| Reading a prefix that others had sent | 0.014 | 0.78 | 0.48 | 30 |
| A host slower or faster than the middling | 0.012 | -0.01 | -0.01 | 0 |
| **All: p50, p90, p99 and p99.9** | **0.38** | **0.85** | **2.08** | **4.62** |
| **The limit: p50, p90 and p99** | 0.17 | 0.22 | 0.26 | |

| | `06cc766c` | `4386c6f6` | `df1e2b76` |
|---|---|---|---|
| p99 in calm | 1.91 | 2.32 | 2.08, with the turn |
| p99 in the 30 s of the first turn | 2.25 | 7.22 | **2.21** |
| Prompts that hosts got at that turn, over calm's | 1.04 | 1.5 | **1.0** |
| The slowest 1%'s detours, and their paths | 1.02, 0.51 | 2.43, 1.60 | **0.79, 0.44** |
| ... and their queue and reading | 1.03 | 0.89 | **1.77** |
| Cache hits, % | 82.1 | 79.8 | 80.6 |
| Hosts that read a prompt | 1.12 | 1.16 | **1.08** |
| Conversations that colluders read, % | 13.5 | 14.4 | **10.5** |
| The median machine's computing, %: relays, hosts, gateways | 45, 37, 35 | 49, 42, 39 | 53, **35**, 43 |
| ... and its waiting for a core | 32, 12, 11 | 37, 28, 8 | 35, 9, 9 |
| ... and for the disk | 0.6, 0.4, 0.3 | 0.6, 0.6, 0.1 | 0.5, 0.4, 0.1 |
| One node sends, KB a second: a relay, a host | 356, 6 | | 366, 6 |
| Ready, s: half, 90% and the last of the relays' machines | 38, 42, 47 | | 39, 41, 42 |
| ... of the hosts' | 69, 74, 74 | | 74, 75, 78 |
| ... of the gateways', with ageing | 241, 255, 275 | 264, 288, 334 | 281, 300, 375 |

Each column is one run, so none shows a change's own gain. Hosts' emulated models spent 18% of their time reading prompts, 32% writing and 12% on audits.

**Why the last were last.** The tail has moved from faults to more work: three fifths of the slowest hundredth are now reading. Colluders that are turned away no longer take their share of conversations, which honest caches must then hold.
That may explain the lost hits, and we didn't test it. Answers are uneven: a tenth of the hosts gave under 67 in 200 s, half over 143, and a tenth over 219. The eight busiest, with twice the mean, hit 56 to 80%.

**The redraw's minute had a p99 of 3.8 s, and its cause is not the slots'.** Hits stayed at 81%, where 0.5.0's fell to 73%, and hosts got no more prompts in its first 20 s. But the load's own processes ran 2.1 s late then, and paths and detours grew with that.
Each has 122 gateways, which all give 4,500 listings their seed in the same block. That was our guess at the cause, and [a profile](returning-from-a-power-cut.md#a-gateway-at-an-epochs-turn) has since shown it to be a small part. The cut's 6 s came with the same lag.
Following an epoch of 3,000 hosts, without a bulletin, costs a gateway 36 to 49 ms under 0.6.0 and 41 to 66 now (three runs each, on a busy machine), so that doesn't explain why the gateways' machines have become busier.

On one of the busiest relays' machines, the tunnels' processes took about as much CPU as its six relays. Users' p99 outside the outages was 2.1 to 2.8 s on 36 of the gateways' machines, and 3.1 to 5.4 on the other four.

## The missing hits: `6c503345`

This is 0.8.0 before any work on speed, and so without complaints at doors. It is one run of `calm` on seed 8801, for 173 core-hours. The figures are of seconds 150 to 330, with one turn, and `experiments/large/tail.py` prints them.
Of 355,652 queries, 8 got a cheat's wrong answer and 3 failed as disproved. Every check held. The load was 0.10 s late at p99.

| Added seconds | Typical (p45 to p55) | Mean up to p90 | Slowest 1%, mean | Their longest phase, % | The phase's own p99 |
|---|---|---|---|---|---|
| The load's lag, and the gateway's queue and choice | 0.011 | 0.011 | 0.03 | 0 | 0.06 and 0.04 |
| Detours, before the host that answers is asked | 0.014 | 0.018 | **0.95** | 47 | 1.14 |
| That host's paths, there and back | **0.222** | 0.224 | 0.55 | 12 | 0.81 |
| Fetching a listed text | 0.003 | 0.003 | 0.04 | 0 | 0.02 |
| The host's queue | 0.014 | 0.018 | 0.30 | 6 | 0.38 |
| Reading the conversation again | 0.055 | 0.065 | 0.41 | 17 | 0.69 |
| Reading a prefix that others had sent | 0.017 | 0.016 | 0.71 | 18 | 0.54 |
| A host slower or faster than the middling | 0.016 | 0.004 | -0.04 | 0 | 0.17 |
| **All: p50, p90, p99 and p99.9** | **0.35** | **0.83** | **2.19** | **4.14** | |
| **The limit: p50, p90 and p99** | 0.17 | 0.22 | 0.26 | | |

| Share of the time, in % | Relays' 54 machines | Hosts' 24 | Gateways' 40 |
|---|---|---|---|
| Computing: the median machine, and the busiest | 55, 71 | 41, 50 | 44, 63 |
| Some process waits for a core | 37, 55 | 9, 30 | 9, 20 |
| Some process waits for the disk | 0.6, 1.5 | 0.4, 0.8 | 0.1, 0.2 |
| One node sends, in KB a second | 337 | 6 | 0.4 |
| Ready, in seconds from the founding: half, 90%, the last | 71, 72, 75 | 104, 109, 112 | 297, 332, 386, with ageing |

Hosts' emulated models spent 17% of their time reading prompts, 31% writing and 12% on audits. Hits were 79.3%, of an endless cache's 94.5. These are the 15 points between:

| The query, and the host that answered | % of queries | Points of hits lost | p99 | % of the slowest hundredth |
|---|---|---|---|---|
| A first turn, at a host that has its text pinned | 24.6 | 0.8 | 1.8 | 13 |
| ... at a host that is no slot of it | 1.7 | 1.1 | 4.0 | **32** |
| ... at a slot that had no room to pin it | 0.3 | 0.3 | 11.1 | 7 |
| ... with no listed text | 2.0 | 0.8 | 4.5 | 11 |
| A later turn at its home, with its text pinned | 56.7 | **6.6** | 1.3 | 11 |
| ... without | 10.7 | 3.2 | | 9 |
| A later turn that moved to another host | 3.9 | 2.7 | | 16 |

| A host's cache of 48,000 tokens | A tenth have under | Median | A tenth have over |
|---|---|---|---|
| Pins, and their tokens | 5, 8,000 | 9, 16,300 | 12, 23,300 |
| Tokens of pins that it refused | 0 | 0 | 5,400 |
| Tokens evicted in 20 s | 2,100 | 10,400 | 33,600 |
| Seconds for which those had been idle | 12 | 35 | 205 |

**The model's gap is no single bug, but four things that it lacked.**

- **Colluders had both slots of the second most popular text,** and [kept it from gaining any](bugs/colluders-keep-a-popular-text-narrow.md). That is 0.27 s and 1.9 points, and most of the second row. It is this seed's bad luck, so it doesn't explain the earlier runs.
- **The busiest user's gateway had no CPU left.** At 28 queries a second it took 0.83 of a core on average, and 0.98 at most. That user's p90 was 2.3 s, so it had 1.4% of the queries and about a seventh of the slowest hundredth.
  Its machine's users had a p99 of 3.9 s, and each other machine's 2.0 to 2.3.
- **Pins take 16,000 tokens,** where smaller simulations have 11,000 to 12,000. Ageing is one cause: each of 320 shards judges a text's demand by its own few turns, and texts of ranks 300 to 1,000 get about 7 slots where the rules give 4 (computed).
  The hundred most popular get a third too few. We did not mend that, so that this run and the next have one test bed.
- **Fast hosts evict what they are sent.** 86% of the conversations that move go to the fifth of hosts that are fast. A later turn at its home reads 1,350 tokens again there, 210 at a middling host, and 26 at a slow one.

Texts that shared a tag were the benchmark's fault, and this run has them mended. They were 126 to 266 of the 6,000 on three seeds, with 0.5 to 0.8% of the conversations, and could never be listed. That is no gain of the product's, and we didn't time it alone.

## With main memory: `dda623c8`

This is one run of `calm` with `peak-ram`, on seed 8803, for 164 core-hours. The code has the first of 0.8.0's changes for speed. Of 358,364 queries in seconds 150 to 330, 42 got a cheat's wrong answer and 30 failed as disproved. Every check held.
**p99 is 1.17 s, and hits are 92.6% of an endless cache's 94.4.** It is another profile, and so no gain. The machines were quicker too: the median ones computed for 37, 28 and 26% of the time, and the load was 0.01 s late at p99.

| Added seconds | Typical (p45 to p55) | Slowest 1%, mean | Their longest phase, % | The phase's own p99 | p99 without it |
|---|---|---|---|---|---|
| Detours | 0.000 | **0.71** | 48 | 0.46 | 0.95 |
| Paths | **0.199** | 0.38 | 15 | 0.67 | 0.88 |
| The host's queue, with restoring | 0.015 | 0.12 | 4 | 0.25 | 1.14 |
| Reading the conversation again | 0.000 | 0.03 | 2 | 0.05 | 1.17 |
| Reading a prefix that others had sent | 0.003 | 0.44 | 28 | 0.32 | 1.00 |
| **All: p50, p90, p99 and p99.9** | **0.23** | **0.50** | **1.17** | **2.35** | |

Later turns at their homes have a p99 of 0.64 s, so first turns are nine tenths of the slowest hundredth. Of those slowest, 46% met a colluder, and 38% had a text that is not listed. No pin was refused, and what hosts evicted had been idle for 220 s.
The busiest user's gateway kept up on these machines, with a p99 of 1.02 s.

## The whole peak: `04fc86be`

This has all of 0.8.0's changes for speed. It is [one run of `peak`](large-runs.md#the-peak-of-080), with its faults. The table is of seconds 180 to 440, with one turn and one destroyed machine. The load was 0.05 s late at p99.

| Added seconds | Typical (p45 to p55) | Mean up to p90 | Slowest 1%, mean | Their longest phase, % | p99 without it |
|---|---|---|---|---|---|
| The load's lag, and the gateway's queue and choice | 0.009 | 0.009 | 0.03 | 0 | 1.54 |
| Detours, before the host that answers is asked | 0.009 | 0.013 | **0.76** | 41 | 1.21 |
| That host's paths, there and back | **0.224** | 0.226 | 0.42 | 12 | 1.23 |
| Fetching a listed text | 0.003 | 0.003 | 0.03 | 0 | 1.53 |
| The host's queue | 0.014 | 0.019 | 0.19 | 5 | 1.47 |
| Reading the conversation again | 0.072 | 0.072 | 0.26 | 17 | 1.41 |
| Reading a prefix that others had sent | 0.013 | 0.015 | 0.47 | 24 | 1.40 |
| A host slower or faster than the middling | 0.007 | 0.001 | -0.02 | 0 | 1.58 |
| **All: p50, p90, p99 and p99.9** | **0.35** | **0.73** | **1.53** | **2.79** | |
| **The limit: p50, p90 and p99** | 0.17 | 0.22 | 0.26 | | |

| Share of the time, in % | Relays' 26 machines | Hosts' 24 | Gateways' 40 |
|---|---|---|---|
| Computing: the median machine, and the busiest | 42, 52 | 34, 47 | 35, 58 |
| Some process waits for a core | 19, 37 | 7, 45 | 6, 28 |
| Some process waits for the disk | 0.5, 1.3 | 0.3, 1.5 | 0.1, 0.2 |
| One node sends, in KB a second | 331 | 6 | 3.5, of the busiest users' |
| Ready, in seconds from the founding: half, 90%, the last | All by 77 | All by 77 | 292, 333, 352, with ageing |

Hosts' emulated models spent 15% of their time reading prompts, 31% writing and 12% on audits. Hits were 81.4%. A median host had 16,100 tokens pinned, and evicted what had been idle for 38 s.

| The query, and the host that answered | % of queries | Points of hits lost | p99 | % of the slowest hundredth | ... at `6c503345` |
|---|---|---|---|---|---|
| A first turn, at a host that has its text pinned | 26.3 | 0.9 | 1.55 | 27 | 13 |
| ... at a host that is no slot of it | 0.2 | 0.1 | 3.6 | 4 | 32 |
| ... at a slot that had no room to pin it | 0.1 | 0.1 | 8.8 | 5 | 7 |
| ... with no listed text | 2.0 | 0.7 | 3.7 | 25 | 11 |
| A later turn at its home, with its text pinned | 62.0 | **8.6** | 1.04 | 12 | 11 |
| ... without | 6.1 | 1.1 | | 4 | 9 |
| A later turn that moved to another host | 3.2 | 1.7 | | 23 | 16 |

**Why the last were last.** No text was captured this time, whether by the fix or by the seed, and refused pins fell to a third. The median did not move, since caches now [trim more conversations and drop fewer](spreading-a-caches-losses.md).
Users' p99 outside the outages was 1.5 to 2.0 s on 38 of the gateways' machines. The other two were the cut-off site's.

## What stands in the way

Machines mostly wait, and the tail is six times the limit. No one phase is worth more than a third of a second of it.

| Of calm's p99 of 1.53 s | Without it | What limits it |
|---|---|---|
| Detours | 1.21 | Colluders decline and stall, and [no one can take a gateway's word for that](deleting-complaints.md). Each earlier hedge [gives them more to read](hedging.md#readers-come-first) |
| The paths | 1.23 | Three hops take 0.22 s, and [lying relays](keeping-routes.md) add a tail. [Quicker repairs](repairing-sooner.md) stayed out |
| Reading a rare prefix | 1.40 | The sharing lot lists a text only after many users have sent it, which is what keeps private ones unlisted |
| Reading a conversation again | 1.41 | A cache of 48,000 tokens, at hosts of uneven load. [No other measure of load](what-caches-can-reach.md) is safe from junk |

Main memory removes the last row, most moves and all refused pins, and still leaves 1.17 s. So 1.0 s needs fewer colluders, or more for them to read.
