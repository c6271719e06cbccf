# Timing 0.7.0

**Agents meet their target, and every case of the peak's traffic misses it.** No query failed or was wrong.

**Method.** `experiments/main_job.py` played five networks side by side on a 32-core AMD EPYC virtual machine, with emulated model time. 0.6.0 (`25a1af8b`) and the newer commit took turns.
Times are added seconds to the first token, one for each seed. A run has about 2,700 queries of the peak, 900 of agents or 660 of documents, so the last two's p99 rests on under ten.
[Ageing changed](slots-by-load.md#ageing), which flatters the newer commits by about 0.02 s.

## Commit `268f8ce4`

Seeds are 9201 to 9203. Stallers and agents have 9101 to 9103, and their 0.6.0 is from the earlier sitting below. For lack of time, 0.6.0's seed 9203 ran beside its other two.
Other tenants took 5% of the machine in 0.6.0's first round, which slows it: that round had all of 9201, and 9203's aged peak and heavy gateway. They took 2% in the newer commit's first and third.

| Network | Median | p99 in 0.6.0 | p99 now | Target |
|---|---|---|---|---|
| Aged | 0.23, 0.21, 0.23 | 1.10, 0.91, 0.97 | **0.89, 0.78, 0.78** | 0.7 |
| ... with `peak-ram` | 0.21, 0.21, 0.21 | 0.82, 0.95, 0.84 | **0.73, 0.64, 0.71** | 0.5 |
| ... and 15% stallers | 0.23, 0.22, 0.25 | 1.89, 2.79, 2.17 | **1.93, 1.97, 1.99** | 1.0 |
| New | 0.41, 0.35, 0.37 | 2.36, 2.37, 2.71 | **2.01, 1.90, 2.60** | 1.5 |
| Agents, aged, with `peak-ram` | 0.16, 0.17, 0.18 | 2.13, 2.85, 1.45 | 0.61, 1.02, 0.63 | 1.2 |

| Network | Version | Load's lag, p99 | Hosts that read | Prefill, s a query | Audits, likewise | CPU, ms a query |
|---|---|---|---|---|---|---|
| Aged | 0.6.0, median 0.27, 0.23, 0.26 | 0.11, 0.03, 0.11 | 1.04, 1.03, 1.03 | 0.177, 0.156, 0.159 | 0.029, 0.021, 0.029 | 80, 68, 80 |
| | Now | 0.04, 0.02, 0.05 | 1.03, 1.01, 1.02 | 0.174, 0.137, 0.145 | 0.030, 0.025, 0.029 | 64, 65, 69 |
| `peak-ram` | 0.6.0, median 0.24, 0.22, 0.22 | 0.12, 0.02, 0.03 | 1.01, 1.01, 1.01 | 0.117, 0.117, 0.120 | 0.027, 0.025, 0.021 | 78, 68, 67 |
| | Now | 0.03, 0.03, 0.03 | 1.01, 1.00, 1.00 | 0.113, 0.106, 0.108 | 0.033, 0.030, 0.024 | 66, 66, 67 |
| New | 0.6.0, median 0.50, 0.42, 0.38 | 0.13, 0.03, 0.03 | 1.19, 1.16, 1.11 | 0.501, 0.480, 0.404 | 0.026, 0.031, 0.033 | 91, 78, 73 |
| | Now | 0.06, 0.02, 0.05 | 1.12, 1.10, 1.10 | 0.414, 0.373, 0.412 | 0.034, 0.026, 0.026 | 82, 70, 76 |
| Stallers | 0.6.0, median 0.24, 0.26, 0.27 | 0.04, 0.04, 0.13 | 1.14, 1.30, 1.15 | 0.170, 0.223, 0.158 | 0.020, 0.017, 0.029 | 75, 83, 95 |
| | Now | 0.03, 0.03, 0.07 | 1.14, 1.16, 1.12 | 0.148, 0.149, 0.136 | 0.027, 0.021, 0.023 | 70, 71, 77 |
| Agents | 0.6.0, median 0.18, 0.19, 0.18 | 0.01 | 1.05, 1.06, 1.03 | 0.403, 0.415, 0.443 | 0.066, 0.058, 0.073 | 123, 122, 138 |
| | Now | 0.01 | 1.02, 1.02, 1.01 | 0.420, 0.472, 0.436 | 0.080, 0.061, 0.035 | 125, 126, 135 |

Stallers read 8, 18 and 10% of conversations under 0.6.0, and now 9, 10 and 9%. Agents' prefill is higher on two seeds, against the target.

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
