# What the fixes after 0.5.0 cost

**Problem.** Several fixes lie on every query's path. A gateway [syncs its record of readers](who-has-read.md) before a prompt leaves, and a host gets a listed text only by [a key from a prompt](keys-for-listed-texts.md), so each slot misses once (K40).

## The main job

**Method.** [The main job](../docs/performance.md#the-main-job), with honest hosts on an aged network. Its traffic and ageing are unchanged. 0.5.0 (`636448a9`) and `d57c7955` ran in turn, alone on a 32-core AMD EPYC virtual machine.
Each cell has seeds 7301 to 7303. Each run had about 2,600 queries, and all were complete and right.

| After the warm-up | 0.5.0 | `d57c7955` |
|---|---|---|
| Added time to first token, median, s | 0.214, 0.221, 0.223 | 0.226, 0.216, 0.216 |
| Its p90 | 0.46, 0.45, 0.48 | 0.50, 0.46, 0.48 |
| Its p99 | 1.09, 0.84, 1.01 | 1.15, 0.89, 1.09 |
| Its p99.9, the third slowest query | 2.33, 1.46, 1.48 | 2.67, 3.78, 1.72 |
| Cache hits, % | 85.5, 87.6, 86.1 | 84.6, 86.9, 85.8 |
| Prefill, s a query | 0.176, 0.150, 0.168 | 0.195, 0.159, 0.170 |
| Hosts that read a prompt | 1.04, 1.03, 1.03 | 1.05, 1.03, 1.04 |
| Relays' KB a query | 33.6, 32.3, 33.5 | 35.1, 33.3, 34.4 |
| The overlay's CPU, ms a query | 64, 74, 73 | 72, 73, 73 |
| ... of which gateways' | 22.8, 26.4, 26.3 | 27.4, 28.3, 28.3 |

| With the warm-up | 0.5.0 | `d57c7955` |
|---|---|---|
| Prefill, s a query | 0.237, 0.209, 0.224 | 0.288, 0.260, 0.249 |
| Hosts that read a prompt | 1.07, 1.05, 1.05 | 1.11, 1.08, 1.07 |
| Relays' KB a query | 37.8, 36.5, 37.4 | 43.9, 42.1, 41.6 |
| The overlay's CPU, ms a query | 73, 81, 78 | 84, 85, 79 |

**The median is unchanged, but on every seed p99 is 0.05 to 0.07 s worse, and hits are up to a point lower.** Both gaps are smaller than the spread between seeds.
With the warm-up, prefill is 11 to 24% higher, and relays send 11 to 16% more. That would fit each slot's first miss, but we did not trace it.

**Limits.** The warm-up absorbs most slots' first misses, so this doesn't show a network just after a restart. The load's gateways run inside its processes, so their disks are not in it either.
It has no cheats and no tool calls.

**What failed.** Two earlier tries ran past 420 and 135 s on both commits, and we blamed those limits. But a run takes 290 s. These runs differed in raising the limit on open files first, and we did not trace the cause.

## One heavy gateway

**A gateway spends about two thirds more CPU on each query, and no longer keeps up with 100 a second.** The runs range from 42 to 83% more. This is `experiments/heavy.py` at that rate for 20 s, with seeds 7501 to 7503, in turn on the same kind of machine.
All 18,000 answers of each commit were complete and right.

| | API | 0.5.0 | `d57c7955` |
|---|---|---|---|
| The gateway's CPU, ms a query | Chat | 10.3, 10.0, 9.5 | 18.8, 15.7, 15.6 |
| | Responses | 10.7, 9.8, 10.6 | 18.6, 17.4, 15.0 |
| | Messages | 10.5, 10.5, 9.9 | 19.0, 17.0, 16.9 |
| First token, median, s | Chat | 0.27, 0.25, 0.23 | 7.5, 2.6, 3.7 |
| | Responses | 0.29, 0.24, 0.25 | 7.7, 4.3, 2.5 |
| | Messages | 0.26, 0.26, 0.23 | 5.8, 5.2, 3.7 |
| Its p99 | Chat | 0.60, 0.49, 0.46 | 12.2, 5.9, 6.0 |
| | Responses | 0.93, 0.49, 0.53 | 11.2, 8.7, 5.3 |
| | Messages | 0.62, 2.19, 0.59 | 11.1, 8.4, 7.9 |

[Checking every frame](bugs/a-host-can-tell-a-heavy-gateway.md) accounts for about 0.9 ms. We did not measure the other fixes apart, such as the record of readers. The delay is a queue: that load needs more than one core, and a gateway has one loop.

## Earlier commits

Each ran in the same way, beside its own runs of 0.5.0.

| Commit | Figure | 0.5.0 | That commit |
|---|---|---|---|
| `c1a75617`, the main job | Median, s | 0.217, 0.219, 0.215 | 0.220, 0.218, 0.219 |
| | p99 | 1.05, 0.78, 1.04 | 0.95, 0.91, 0.91 |
| | Cache hits, % | 85.1, 86.9, 85.2 | 84.4, 87.2, 86.4 |
| | The overlay's CPU, ms a query | 70, 76, 74 | 76, 73, 68 |
| `2bede316`, a heavy gateway | Its CPU, ms a query | 8.4 to 10.6 | 12.2 to 15.9 |
| | First token, median, s | 0.22 to 0.30 | 0.9 to 4.3 |
| | Its p99 | 0.43 to 0.90 | 2.0 to 8.0 |
