# Timing 0.7.0

**Agents meet their target, and every case of the peak's traffic misses it. Among stallers p99 is better than 0.6.0's. Among honest hosts it is no better, and on an aged network mostly worse.** No answer was wrong, and only the starved runs of tool calls refused any.

**Method.** `experiments/main_job.py` played five networks side by side on a 32-core AMD EPYC virtual machine, with emulated model time. 0.6.0 (`25a1af8b`) and the newer commit took turns.
Times are added seconds to the first token, one for each seed. A run has about 2,700 queries of the peak, 900 of agents or 660 of documents, so the last two's p99 rests on under ten.
[Ageing changed](slots-by-load.md#ageing), which flatters the newer commits by about 0.02 s.

## The release, `d3c3f7fe`

[The earlier figures](earlier-figures.md#070-beside-060) have the times. Seeds are 9631 to 9633, and the two versions strictly alternated. Other tenants took 0.4% of the machine in 0.6.0's 9631, and otherwise under 0.1%. The load's lag at p99 was at most 0.05 s.

| Network | Version | Cache hits, % | Hosts that read | Prefill, s a query | Audits, likewise | CPU, ms a query |
|---|---|---|---|---|---|---|
| Aged | 0.6.0, median 0.23, 0.23, 0.24 | 86, 87, 85 | 1.03, 1.03, 1.04 | 0.164, 0.166, 0.183 | 0.035, 0.027, 0.028 | 74, 72, 73 |
| | Now | 85, 83, 86 | 1.03, 1.05, 1.03 | 0.166, **0.212**, 0.165 | 0.032, 0.035, 0.021 | 72, 69, 69 |
| `peak-ram` | 0.6.0, median 0.21, 0.21, 0.21 | 92, 91, 91 | 1.01, 1.01, 1.01 | 0.111, 0.123, 0.118 | 0.024, 0.025, 0.029 | 73, 70, 72 |
| | Now | 92, 91, 92 | 1.00, 1.01, 1.01 | 0.100, 0.112, 0.105 | 0.025, 0.033, 0.029 | 70, 67, 68 |
| Stallers | 0.6.0, median 0.24, 0.23, 0.24 | 91, 90, 90 | 1.13, 1.16, 1.14 | 0.155, 0.158, 0.164 | 0.015, 0.021, 0.024 | 82, 82, 81 |
| | Now | 91, 91, 91 | 1.04, 1.04, 1.04 | 0.119, 0.111, 0.119 | 0.027, 0.025, 0.029 | 73, 72, 73 |
| New | 0.6.0, median 0.41, 0.41, 0.43 | 58, 57, 52 | 1.13, 1.15, 1.20 | 0.440, 0.462, 0.521 | 0.022, 0.035, 0.038 | 80, 75, 73 |
| | Now | 63, 62, 62 | 1.10, 1.10, 1.11 | 0.411, 0.415, 0.441 | 0.028, 0.025, 0.040 | 73, 75, 76 |
| Agents | 0.6.0, median 0.19, 0.19, 0.17 | 88, 89, 87 | 1.03, 1.02, 1.03 | 0.386, 0.410, 0.390 | 0.046, 0.076, 0.083 | 120, 130, 123 |
| | Now | 88, 89, 88 | 1.02, 1.04, 1.02 | 0.371, 0.418, 0.423 | 0.062, 0.049, 0.057 | 118, 129, 126 |

Over the twelve runs of the peak's traffic, audits took a mean of 0.029 s a query, and 0.027 under 0.6.0. That is within their noise.

| The slowest hundredth | Its commonest causes |
|---|---|
| Aged, of 80 | `reread_own` 40, `reread_shared` 17 |
| `peak-ram`, of 80 | `reread_shared` 35, `detour:host_busy` 15 |
| Stallers, of 80 | `detour:busy` 51. Detours take 1.1 to 1.5 s on average |
| New, of 80 | `reread_shared` 64, `reread_own` 16 |
| Agents, of 29 | `reread_shared` 13, `host_queue` 9 |

A typical query spends 0.16 to 0.20 s on its paths.

## The first version, tool calls and the heavy gateway

These are of `317429aa`, whose source differs from the release's by four lines. The manual has the figures. Seeds are 9621 to 9623. Three networks with tool calls, on six cores each, ran beside one of each other kind, on seven. Versions took turns.

**The first version** has the same hardware profiles, but no ageing and no `peak-ram`. So both played a file that the newer one wrote. CPU counts the warm-up too, and the load's lag at p99 was under 0.05 s.

    hearthnet bench --traffic peak --hosts 80 --warmup 70 --seconds 50 --seed 9621 --save peak.jsonl
    hearthnet bench --workload peak.jsonl --hosts 80 --relays 30 --embedded 1066 --processes 4 --warmup 70 \
        --link-delay --set audit_rate=0.025 --seed 9621

**Six cores are too few for tool calls.** At 100 to 113 ms a query, the overlay alone needs over five. We gave them the main job's share, which was a mistake. A run takes 410 to 470 s, ageing included.

| Starved | 0.6.0 | `317429aa` |
|---|---|---|
| Seconds from a call's last token to its release, median | 1.75, 2.71, 0.96 | 1.51, 0.73, 0.71 |
| ... p99 | 12.9, 15.2, 6.4 | 10.1, 13.6, 4.8 |
| Queries refused, of about 2,700 | 0, 0, 21 | 0, 9, 0 |
| The load's lag, p99 | 1.3, 1.9, 1.1 | 0.8, 0.6, 0.7 |
| Other queries' median | 1.56, 2.92, 0.84 | 1.11, 0.51, 0.54 |
| ... p99 | 29.1, 37.2, 25.8 | 17.4, 5.6, 4.0 |
| A call's whole added time, p99 | 23.1, 23.5, 13.3 | 15.0, 17.1, 7.8 |
| Prefill, s a query | 0.196, 0.183, 0.165 | 0.225, 0.179, 0.157 |
| Audits, likewise | 0.586, 0.459, 0.340 | 0.519, 0.424, 0.301 |

So we ran one more pair side by side, with `d3c3f7fe`, 16 cores a network and eight processes for the load. Its lag at p99 was 0.03 s at most. Prefill was 0.178 s a query against 0.6.0's 0.167, and audits 0.398 against 0.413.
**The fifth that [simulation gained](a-calls-wait.md) does not show there,** but one run's p99 rests on about five calls.

## Commit `1f8fb9d6`

Seeds are 9501 to 9503, and the two versions strictly alternated. Other tenants took 4.6% of the machine in 0.6.0's 9501, which slows it, and otherwise at most 0.1%. Bold runs miss their target.

| Network | Median | p99 in 0.6.0 | p99 now | Target |
|---|---|---|---|---|
| Aged | 0.24, 0.24, 0.23 | 1.06, 0.81, 1.09 | **1.18, 1.07, 1.13** | 0.7 |
| ... with `peak-ram` | 0.22, 0.22, 0.21 | 0.80, 0.82, 0.77 | **0.76, 0.89, 0.93** | 0.5 |
| ... and 15% stallers | 0.23, 0.23, 0.23 | 2.22, 1.83, 1.75 | **1.75, 1.31, 1.51** | 1.0 |
| New | 0.35, 0.39, 0.42 | 2.36, 2.32, 2.39 | **2.14, 2.26, 2.51** | 1.5 |
| Agents, aged, with `peak-ram` | 0.19, 0.17, 0.18 | 1.60, 0.88, 1.30 | 1.07, 0.75, 0.83 | 1.2 |

**The aged network is slower than 0.6.0 on all three seeds, and with `peak-ram` on two.** [`268f8ce4`](#commit-268f8ce4) was faster on all six, with other seeds and on another machine.
0.6.0's own aged p99 runs from 0.81 to 1.10, but the cost is real. It was [the complaints](complaints-at-doors.md#what-honest-networks-pay), for the most part.
Cache hits there were 85, 85 and 84%, against 0.6.0's 86, 87 and 85%.

| Network | Version | Load's lag, p99 | Hosts that read | Prefill, s a query | Audits, likewise | Relays' kB a query | CPU, ms a query |
|---|---|---|---|---|---|---|---|
| Aged | 0.6.0, median 0.25, 0.23, 0.25 | 0.12, 0.03, 0.06 | 1.04, 1.03, 1.03 | 0.173, 0.157, 0.169 | 0.031, 0.027, 0.022 | 34.3, 33.0, 33.1 | 79, 73, 80 |
| | Now | 0.06, 0.04, 0.03 | 1.02, 1.03, 1.04 | 0.171, 0.158, 0.175 | 0.033, 0.029, 0.030 | 33.7, 33.4, 33.9 | 79, 77, 69 |
| `peak-ram` | 0.6.0, median 0.23, 0.21, 0.23 | 0.09, 0.03, 0.05 | 1.01, 1.02, 1.01 | 0.113, 0.122, 0.117 | 0.027, 0.024, 0.034 | 31.8, 32.9, 33.1 | 79, 75, 80 |
| | Now | 0.04, 0.04, 0.03 | 1.00, 1.01, 1.01 | 0.102, 0.110, 0.109 | 0.043, 0.024, 0.034 | 32.9, 33.1, 32.5 | 80, 79, 71 |
| Stallers | 0.6.0, median 0.27, 0.24, 0.24 | 0.09, 0.05, 0.04 | 1.17, 1.15, 1.11 | 0.170, 0.153, 0.143 | 0.030, 0.021, 0.028 | 41.4, 38.7, 38.4 | 89, 83, 85 |
| | Now | 0.04, 0.03, 0.02 | 1.06, 1.04, 1.04 | 0.120, 0.121, 0.115 | 0.020, 0.028, 0.017 | 34.9, 34.7, 34.9 | 84, 84, 76 |
| New | 0.6.0, median 0.47, 0.41, 0.45 | 0.14, 0.06, 0.06 | 1.12, 1.15, 1.18 | 0.402, 0.432, 0.487 | 0.023, 0.032, 0.031 | 43.3, 46.1, 48.1 | 90, 81, 84 |
| | Now | 0.03, 0.04, 0.03 | 1.09, 1.10, 1.13 | 0.384, 0.402, 0.458 | 0.029, 0.030, 0.033 | 42.2, 46.0, 48.0 | 73, 76, 76 |
| Agents | 0.6.0, median 0.18, 0.18, 0.18 | 0.01 | 1.04, 1.03, 1.03 | 0.462, 0.412, 0.382 | 0.107, 0.058, 0.066 | 57.8, 50.5, 49.4 | 139, 130, 143 |
| | Now | 0.01 | 1.02, 1.01, 1.03 | 0.441, 0.384, 0.441 | 0.070, 0.073, 0.076 | 49.2, 45.0, 49.0 | 139, 141, 134 |

Stallers read 11, 10 and 7% of conversations under 0.6.0, and now 3, 2 and 3%. Of queries they read 21, 19 and 14%, and now 5, 3 and 4%.
Prefill is higher than 0.6.0's on two seeds of the aged network and one of agents.

| The slowest hundredth | Its commonest causes |
|---|---|
| Aged, of 80 | `reread_own` 48, `reread_shared` 14 |
| `peak-ram`, of 80 | `reread_shared` 32, `detour:host_busy` at least 14 |
| Stallers, of 80 | `detour:busy` 40, `detour:host_busy` 17. Detours take 1.2 to 1.6 s on average |
| New, of 80 | `reread_shared` 58, `reread_own` 15 |
| Agents, of 27 | `host_queue` 18 |

A typical query spends 0.17 to 0.20 s on its paths.

## Complaints, kept routes and weights

`46e39e62` is before these changes and `4cde72ad` after, with some 60 commits between them, so no row isolates one change. Seeds are 9401 to 9403, and all networks are aged, with `peak-ram`.
Other tenants took 0.6% of the machine in the later commit's 9401, and otherwise 0.1 to 0.2%. No query failed or was wrong.

**Colluders read a fifth to a half as many conversations. p99 fell on every seed against three kinds of staller, but not against `betray`, nor among honest hosts.**

| Network | | Median | p99 | Load's lag, p99 | Hosts that read | Conversations that colluders read, % | Prefill, s a query | Relays' kB a query | CPU, ms a query |
|---|---|---|---|---|---|---|---|---|---|
| `stallers` | Before | 0.25, 0.24, 0.27 | 2.13, 2.10, 2.05 | 0.06, 0.04, 0.10 | 1.17, 1.16, 1.18 | 10, 10, 11 | 0.141, 0.154, 0.145 | 39.2, 40.6, 40.1 | 80, 81, 87 |
| | After | 0.26, 0.25, 0.23 | 1.73, 1.86, 1.69 | 0.08, 0.06, 0.04 | 1.04, 1.05, 1.04 | 3, 2, 3 | 0.116, 0.129, 0.111 | 35.2, 37.2, 34.1 | 83, 80, 76 |
| `feign` | Before | 0.23, 0.25, 0.27 | 2.75, 3.23, 2.84 | 0.05, 0.09, 0.08 | 1.16, 1.19, 1.16 | 9, 10, 9 | 0.143, 0.160, 0.141 | 40.1, 42.2, 38.8 | 81, 80, 88 |
| | After | 0.25, 0.24, 0.23 | 2.63, 1.91, 2.08 | 0.09, 0.07, 0.06 | 1.05, 1.04, 1.07 | 3, 3, 4 | 0.130, 0.119, 0.117 | 36.9, 35.1, 36.1 | 81, 78, 76 |
| `ambush` | Before | 0.25, 0.25, 0.24 | 2.23, 1.85, 1.87 | 0.04, 0.03, 0.05 | 1.11, 1.09, 1.08 | 13, 11, 11 | 0.155, 0.147, 0.136 | 39.6, 39.4, 36.3 | 82, 76, 84 |
| | After | 0.24, 0.23, 0.23 | 1.70, 1.61, 1.85 | 0.05, 0.03, 0.04 | 1.04, 1.05, 1.05 | 5, 5, 5 | 0.134, 0.135, 0.141 | 36.4, 37.7, 36.7 | 86, 79, 83 |
| `betray` | Before | 0.23, 0.25, 0.25 | 1.52, 1.73, 1.51 | 0.03, 0.06, 0.05 | 1.08, 1.15, 1.10 | 13, 14, 13 | 0.142, 0.182, 0.151 | 37.0, 43.1, 39.3 | 78, 86, 87 |
| | After | 0.24, 0.22, 0.24 | **1.65**, 1.47, **2.12** | 0.05, 0.03, 0.04 | 1.04, 1.05, 1.06 | 5, 5, 5 | 0.164, 0.135, 0.166 | 40.1, 37.2, 40.3 | 84, 79, 82 |
| `ram`, all honest | Before | 0.21, 0.22, 0.22 | 0.73, 0.84, 0.71 | 0.04, 0.05, 0.05 | 1.02, 1.01, 1.00 | | 0.114, 0.113, 0.105 | 32.8, 33.5, 31.1 | 72, 76, 78 |
| | After | 0.24, 0.21, 0.21 | **1.08**, 0.77, **0.73** | 0.07, 0.03, 0.04 | 1.01, 1.01, 1.01 | | 0.118, 0.104, 0.101 | 34.1, 31.8, 32.0 | 80, 74, 74 |

Bold runs are worse than before. Colluders' share of queries, as against conversations, fell from between 15 and 22% to between 4 and 9%.

| The slowest hundredth, of 81 | Before | After |
|---|---|---|
| `stallers` | `detour:busy` 55, `detour:host_busy` 13 | `detour:busy` 41, `detour:host_busy` at least 17 |
| `feign` | `detour:busy` 59, `detour:host_busy` 17 | `detour:busy` 39, `detour:host_busy` 22, `reread_shared` 17 |
| `ambush` | `detour:busy` 75 | `detour:busy` 53 |
| `betray` | `detour:late` 51 | `detour:late` 23, `host_queue` 14 |
| `ram` | `reread_shared` 33, `detour:host_busy` at most 9 | `reread_shared` 28, `detour:host_busy` 22 |

- **Fewer queries meet a staller, but still over a hundredth do,** so detours still make the tail.
- **Complaints had little time.** Doors count them over about 600 s. The warm-up is 70 s, and 50 s are timed, so a run sees a fifth of that memory. We didn't change the warm-up, and don't know what a longer one gives.
- **Kept routes show no gain here.** A typical honest query's paths took 0.19 s before, and 0.20, 0.19 and 0.18 s after.
- Among honest hosts, `detour:host_busy` is commoner in the tail on all three seeds. We haven't found why.
- `tools` didn't run, since it would not have fitted a round.

## Commit `268f8ce4`

Seeds are 9201 to 9203. Stallers and agents have 9101 to 9103, and their 0.6.0 is from the earlier sitting below. For lack of time, 0.6.0's seed 9203 ran beside its other two.
Other tenants took 5% of the machine in 0.6.0's first round, which slows it: that round had all of 9201, and 9203's aged peak and heavy gateway. They took 2% in the newer commit's first and third.

| Network | Median | p99 in 0.6.0 | p99 then | Target |
|---|---|---|---|---|
| Aged | 0.23, 0.21, 0.23 | 1.10, 0.91, 0.97 | **0.89, 0.78, 0.78** | 0.7 |
| ... with `peak-ram` | 0.21, 0.21, 0.21 | 0.82, 0.95, 0.84 | **0.73, 0.64, 0.71** | 0.5 |
| ... and 15% stallers | 0.23, 0.22, 0.25 | 1.89, 2.79, 2.17 | **1.93, 1.97, 1.99** | 1.0 |
| New | 0.41, 0.35, 0.37 | 2.36, 2.37, 2.71 | **2.01, 1.90, 2.60** | 1.5 |
| Agents, aged, with `peak-ram` | 0.16, 0.17, 0.18 | 2.13, 2.85, 1.45 | 0.61, 1.02, 0.63 | 1.2 |

| Network | Version | Load's lag, p99 | Hosts that read | Prefill, s a query | Audits, likewise | CPU, ms a query |
|---|---|---|---|---|---|---|
| Aged | 0.6.0, median 0.27, 0.23, 0.26 | 0.11, 0.03, 0.11 | 1.04, 1.03, 1.03 | 0.177, 0.156, 0.159 | 0.029, 0.021, 0.029 | 80, 68, 80 |
| | Then | 0.04, 0.02, 0.05 | 1.03, 1.01, 1.02 | 0.174, 0.137, 0.145 | 0.030, 0.025, 0.029 | 64, 65, 69 |
| `peak-ram` | 0.6.0, median 0.24, 0.22, 0.22 | 0.12, 0.02, 0.03 | 1.01, 1.01, 1.01 | 0.117, 0.117, 0.120 | 0.027, 0.025, 0.021 | 78, 68, 67 |
| | Then | 0.03, 0.03, 0.03 | 1.01, 1.00, 1.00 | 0.113, 0.106, 0.108 | 0.033, 0.030, 0.024 | 66, 66, 67 |
| New | 0.6.0, median 0.50, 0.42, 0.38 | 0.13, 0.03, 0.03 | 1.19, 1.16, 1.11 | 0.501, 0.480, 0.404 | 0.026, 0.031, 0.033 | 91, 78, 73 |
| | Then | 0.06, 0.02, 0.05 | 1.12, 1.10, 1.10 | 0.414, 0.373, 0.412 | 0.034, 0.026, 0.026 | 82, 70, 76 |
| Stallers | 0.6.0, median 0.24, 0.26, 0.27 | 0.04, 0.04, 0.13 | 1.14, 1.30, 1.15 | 0.170, 0.223, 0.158 | 0.020, 0.017, 0.029 | 75, 83, 95 |
| | Then | 0.03, 0.03, 0.07 | 1.14, 1.16, 1.12 | 0.148, 0.149, 0.136 | 0.027, 0.021, 0.023 | 70, 71, 77 |
| Agents | 0.6.0, median 0.18, 0.19, 0.18 | 0.01 | 1.05, 1.06, 1.03 | 0.403, 0.415, 0.443 | 0.066, 0.058, 0.073 | 123, 122, 138 |
| | Then | 0.01 | 1.02, 1.02, 1.01 | 0.420, 0.472, 0.436 | 0.080, 0.061, 0.035 | 125, 126, 135 |

Stallers read 8, 18 and 10% of conversations under 0.6.0, and then 9, 10 and 9%. Agents' prefill is higher on two seeds, against the target.

| The slowest hundredth | Its commonest causes |
|---|---|
| Aged, of 83 | `reread_own` 44, `reread_shared` 26 |
| `peak-ram`, of 83 | `reread_shared` 38, `detour:host_busy` 14, `paths` at least 14 |
| Stallers, of 82 | `detour:busy` 58, `detour:host_busy` 12. Detours take 1.6 to 1.8 s on average |
| New, of 83 | `reread_shared` 62, `reread_own` 15 |
| Agents, of 28 | `host_queue` 15 |

A typical query spends 0.16 to 0.21 s on its paths. The heavy gateway ran beside these networks, on seven cores:

| | 0.6.0 | `268f8ce4` |
|---|---|---|
| CPU, ms a query, at 100 a second of 500 tokens | 23.0, 20.7, 23.3 | 11.7, 11.1, 10.9 |
| Median seconds to the first token there, where the target is 0.3 | 14.54, 9.66, 14.87 | **1.35, 0.37, 0.45** |
| p99 of each stream's longest pause there, in seconds | 0.66, 0.65, 0.64 | **0.98, 0.82, 0.81** |
| CPU, ms a query, at 10 a second of 6,000 tokens, where the target is 0.45 of 0.6.0's | 42.4, 43.3, 43.7 | **20.2, 20.0**, 19.1 |

## An earlier commit, `749279bb`

**These flatter today's code.** That commit had an even draw and wider hedges, both taken back for privacy, and read a declined prompt for 3 s at most, which saved about a tenth of documents' prefill.
All are aged, with `peak-ram` and seeds 9101 to 9103.

| Network | p99 in 0.6.0 | p99 then | Prefill in 0.6.0 | Prefill then | The slowest's commonest cause |
|---|---|---|---|---|---|
| Agents | 2.13, 2.85, 1.45 | 0.74, 0.84, 0.79 | 0.403, 0.415, 0.443 | 0.386, 0.392, 0.420 | `host_queue` |
| Private documents | 1.05, 1.10, 1.76 | **1.29**, 1.20, 0.86 | 1.220, 1.243, 1.144 | 1.085, 1.122, 1.047 | `host_queue` |
| Shared documents | 1.32, 2.82, 2.30 | **1.46, 1.98, 2.35** | 1.153, 1.086, 1.149 | 0.995, 0.942, 1.038 | `reread_shared` |
| Stallers | 1.89, 2.79, 2.17 | **1.98, 1.11, 1.53** | 0.170, 0.223, 0.158 | 0.148, 0.111, 0.129 | `detour:busy` |

Documents show no clear gain. Stallers read 21, 10 and 9% of conversations. **Tool calls have no figure:** neither version ended within the 360 s that we allowed.
