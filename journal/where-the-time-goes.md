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

**At full size it is no faster, and at the epoch's turn much slower.** The machines were worse too, so one run can't say how much of that is the code's. The load was 0.38 s late at p99, and 2.3 s at the turn, so the turn's figures partly measure that.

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
Hosts were then slow to reply, and got half as many prompts again, which took more of their CPU. A volunteer's machine has one host, but a hedge must not deepen this either.

**Two things look like the code's.**

- **Late hosts bring more prompts.** Each of 40,000 light gateways has a retry budget of its own, so no budget limits their sum. Hedges and the retries after a stall both rose, and we did not separate them.
- **Hits are one to two points lower in every stretch,** the quiet ones too. Texts have more slots now, and ageing fills them, so pins probably take more of the conversations' room. The first run's ageing left slots empty, which may have flattered it.

## What stands in the way

| Of p99's 1.9 s | What limits it | The measurement |
|---|---|---|
| Reading a conversation again | A cache of 48,000 tokens. A second copy would be a second reader | A third of later turns miss over 500 tokens |
| Reading a rare prefix | The sharing lot | 1.3% of queries are 27% of the slowest |
| Detours among colluders | Each earlier hedge gives colluders more to read | [Hedging](hedging.md) |
| The paths' own tail | **Not traced, and no rule forbids a cure** | 0.96 s at p99, against the limit's 0.26 |

So the paths come next, and then a run that takes hedges and wider slots apart.
