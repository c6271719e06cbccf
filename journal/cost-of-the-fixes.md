# What the fixes after 0.5.0 cost

**Problem.** Several fixes lie on every query's path. A gateway [syncs its record of readers](who-has-read.md) before a prompt leaves, and a host gets a listed text only by [a key from a prompt](keys-for-listed-texts.md), so each slot misses once (K40).

## The main job

**Method.** [The main job](../docs/performance.md#the-main-job), with honest hosts on an aged network. Its traffic and ageing are unchanged. 0.5.0 (`636448a9`) and `c1a75617` ran in turn, alone on a 32-core AMD EPYC virtual machine.
Each cell has seeds 7301 to 7303. Each run had about 2,600 queries, and all were complete and right.

| | 0.5.0 | `c1a75617` |
|---|---|---|
| Added time to first token, median, s | 0.217, 0.219, 0.215 | 0.220, 0.218, 0.219 |
| Its p90 | 0.47, 0.45, 0.48 | 0.47, 0.46, 0.47 |
| Its p99 | 1.05, 0.78, 1.04 | 0.95, **0.91**, 0.91 |
| Cache hits, % | 85.1, 86.9, 85.2 | 84.4, 87.2, 86.4 |
| Prefill, s a query | 0.177, 0.162, 0.179 | 0.159, 0.159, 0.160 |
| Hosts that read a prompt | 1.05, 1.03, 1.06 | 1.04, 1.04, 1.04 |
| Relays' KB a query | 34.6, 31.8, 34.5 | 33.9, 33.2, 34.0 |
| The overlay's CPU, ms a query | 70, 76, 74 | **76**, 73, 68 |

**No cost shows beyond the spread of three runs.** The worse runs are in bold. The first run of `c1a75617` and the second of 0.5.0 waited 123 and 48 s for their host's CPUs, and used the most CPU.

**Limits.** The warm-up absorbs most slots' first misses, so this doesn't show a network just after a restart. The load's gateways run inside its processes, so their disks are not in it either.
It has no cheats and no tool calls.

**What failed.** Two earlier tries ran past 420 and 135 s on both commits, and we blamed those limits. But a run takes 290 s. These runs differed in raising the limit on open files first, and we did not trace the cause.

## One heavy gateway

**A gateway spends about half as much CPU again on each query, and no longer keeps up with 100 a second.** This is `experiments/heavy.py` at that rate for 20 s, with seeds 7501 to 7503, in turn on the same kind of machine.
All 18,000 answers of each commit were complete and right.

| | API | 0.5.0 | `2bede316` |
|---|---|---|---|
| The gateway's CPU, ms a query | Chat | 10.0, 8.8, 8.4 | 14.1, 12.2, 13.6 |
| | Responses | 10.3, 9.3, 9.7 | 14.7, 13.9, 14.8 |
| | Messages | 10.6, 9.3, 9.7 | 15.9, 13.9, 14.0 |
| First token, median, s | Chat | 0.30, 0.22, 0.22 | 2.2, 0.9, 2.2 |
| | Responses | 0.28, 0.23, 0.23 | 2.3, 2.6, 4.0 |
| | Messages | 0.27, 0.23, 0.24 | 4.3, 2.9, 3.7 |
| Its p99 | Chat | 0.65, 0.45, 0.43 | 4.9, 2.0, 3.9 |
| | Responses | 0.56, 0.49, 0.49 | 5.1, 4.0, 6.0 |
| | Messages | 0.90, 0.43, 0.49 | 8.0, 4.2, 4.6 |

[Checking every frame](bugs/a-host-can-tell-a-heavy-gateway.md) accounts for about 0.9 ms. We did not measure the other fixes apart, such as the record of readers. The delay is a queue: that load needs more than one core, and a gateway has one loop.
