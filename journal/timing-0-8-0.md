# Timing 0.8.0

This page sets 0.8.0's commits beside 0.7.0 (`e990cdb1`), among 80 hosts. It has every run that was made, and none was repeated. No answer was wrong, and no query failed.

**Method.** `experiments/main_job.py` played four networks side by side, on eight cores each of a 32-core AMD EPYC virtual machine, with emulated model time. The versions took turns, 0.7.0 first.
Both played the same traffic: 0.7.0 was given the newer `main_job.py`, and `traffic.py` and `workload.py` of `lab/bench/`. On a trial seed, both then made the same turns, byte for byte.
That traffic has changed, so these figures don't compare with [0.7.0's own](timing-0-7-0.md).

Times are added seconds to the first token, and a cell has one figure for each seed. A run has about 2,650 queries of the peak, or 1,000 to 1,300 of agents or documents, so a p99 rests on about 27 queries, or on 11 to 13.
Bold runs have a worse p99 than 0.7.0's on the same seed.

## Commit `152938f2`

    python experiments/main_job.py --cases stallers new fans readers --seed 8811

**Among stallers, p99 is worse on every seed, and colluders read two to four times as many conversations. A new network's p99 is 7 to 16% better, with fewer hits. Agents gain nothing, and documents gain on two seeds of three.**
Agents and documents both miss their target, which is 0.7 of 0.7.0's p99.

Seeds are 8811 to 8813. All but the new network are aged, with `peak-ram`. Other tenants took 0.3% of the machine in 0.7.0's 8811, and otherwise at most 0.1%.

| Network | Version | Median | p99 | Load's lag, p99 | Cache hits, % | Hosts that read | Prefill, s a query | Audits, likewise | CPU, ms a query |
|---|---|---|---|---|---|---|---|---|---|
| Stallers | 0.7.0 | 0.22, 0.20, 0.23 | 1.74, 1.02, 1.79 | 0.01, 0.01, 0.02 | 90, 91, 91 | 1.06, 1.02, 1.05 | 0.128, 0.110, 0.129 | 0.030, 0.023, 0.029 | 72, 66, 70 |
| | `152938f2` | 0.23, 0.23, 0.23 | **1.95, 1.77, 1.83** | 0.02, 0.01, 0.01 | 91, 91, 91 | 1.14, 1.12, 1.12 | 0.143, 0.133, 0.141 | 0.024, 0.020, 0.029 | 78, 70, 78 |
| New | 0.7.0 | 0.38, 0.37, 0.40 | 2.91, 2.21, 2.50 | 0.01, 0.02, 0.01 | 61, 66, 63 | 1.10, 1.09, 1.10 | 0.448, 0.386, 0.437 | 0.035, 0.029, 0.027 | 71, 77, 72 |
| | `152938f2` | 0.40, 0.36, 0.44 | 2.69, 2.05, 2.11 | 0.01, 0.01, 0.01 | 57, 64, 56 | 1.12, 1.09, 1.15 | 0.451, 0.397, 0.468 | 0.026, 0.024, 0.027 | 70, 72, 69 |
| Agents (`fans`) | 0.7.0 | 0.18, 0.18, 0.19 | 1.64, 1.66, 1.29 | 0.01, 0.01, 0.01 | 91, 91, 91 | 1.02, 1.02, 1.02 | 0.353, 0.378, 0.356 | 0.153, 0.157, 0.126 | 90, 88, 76 |
| | `152938f2` | 0.18, 0.18, 0.17 | **1.83**, 1.60, **1.31** | 0.01, 0.01, 0.01 | 91, 91, 91 | 1.02, 1.01, 1.02 | 0.380, 0.378, 0.358 | 0.139, 0.133, 0.114 | 94, 84, 86 |
| Documents (`readers`) | 0.7.0 | 0.21, 0.22, 0.21 | 1.29, 1.45, 2.12 | 0.01, 0.01, 0.01 | 84, 83, 82 | 1.04, 1.03, 1.05 | 0.591, 0.585, 0.644 | 0.105, 0.099, 0.070 | 98, 90, 97 |
| | `152938f2` | 0.22, 0.21, 0.21 | **1.39**, 1.14, 1.87 | 0.01, 0.01, 0.01 | 84, 83, 82 | 1.05, 1.04, 1.06 | 0.588, 0.579, 0.672 | 0.130, 0.087, 0.078 | 106, 94, 108 |

Stallers read 4.9, 2.0 and 3.1% of conversations under 0.7.0, and then 9.4, 8.7 and 8.1%. Of queries they read 3.1, 1.3 and 1.9%, and then 5.9, 5.5 and 5.0%.
[Deleting the complaints at doors](deleting-complaints.md) was expected to give them more, but these runs isolate no one change.

| The slowest hundredth | Commonest causes in 0.7.0 | In `152938f2` |
|---|---|---|
| Stallers, of 81 | `detour:busy` 35, `detour:host_busy` 22 | `detour:busy` 52, `detour:host_busy` 20 |
| New, of 81 | `reread_shared` 65, `reread_own` 12 | `reread_shared` 76 |
| Agents, of 35 | `host_queue` 25, `reread_own` 9 | `host_queue` 27, `reread_own` 7 |
| Documents, of 39 | `reread_shared` 22, `host_queue` 13 | `reread_shared` 21, `host_queue` 15 |

A typical query spends 0.16 to 0.21 s on its paths, in both versions.
