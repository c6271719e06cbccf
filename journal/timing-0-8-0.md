# Timing 0.8.0

This page sets 0.8.0's commits beside 0.7.0 (`e990cdb1`), among 80 hosts. It has every run whose result we saw, and none was repeated. No answer was wrong, and no query failed.

**Method.** `experiments/main_job.py` played four networks side by side, on eight cores each of a 32-core AMD EPYC virtual machine, with emulated model time. The versions took turns, 0.7.0 first.
Both played the same traffic: 0.7.0 was given the newer `main_job.py`, and `traffic.py` and `workload.py` of `lab/bench/`. On a trial seed, both then made the same turns, byte for byte.
That traffic has changed, so these figures don't compare with [0.7.0's own](timing-0-7-0.md).
One difference of the test bed remains. In `04fc86be` and later, idle gateways that share a process take turns at the ledger's messages. That could flatter 0.8.0, but the gateway's phase was never among the three longest of a slowest hundredth there.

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

## Commit `04fc86be`

    python experiments/main_job.py --cases peak ram stallers fans --seed 8831

**Among honest hosts p99 is better on every seed: by 13 to 19%, and by 6 to 12% with `peak-ram`. Among stallers it is 43 to 46% worse, and colluders read about four times as many conversations. Agents gain 1 to 32%.**
The aged network meets its target of 0.8 s on two seeds of three. `peak-ram` misses its 0.6 on all, and agents miss theirs on two.

Seeds are 8831 to 8833, and all networks are aged. All but the first have `peak-ram`. Other tenants took at most 0.15% of the machine.
An earlier benchmark of these cases, on seeds 8821 to 8823, was lost with its machine before we saw any result.

| Network | Version | Median | p99 | Load's lag, p99 | Cache hits, % | Hosts that read | Prefill, s a query | Audits, likewise | CPU, ms a query |
|---|---|---|---|---|---|---|---|---|---|
| Aged | 0.7.0 | 0.22, 0.21, 0.22 | 0.90, 0.90, 1.13 | 0.01, 0.01, 0.02 | 87, 88, 85 | 1.02, 1.01, 1.03 | 0.152, 0.137, 0.163 | 0.021, 0.031, 0.030 | 68, 70, 76 |
| | `04fc86be` | 0.22, 0.23, 0.23 | 0.78, 0.74, 0.91 | 0.01, 0.01, 0.05 | 87, 88, 86 | 1.01, 1.01, 1.02 | 0.146, 0.142, 0.161 | 0.035, 0.037, 0.022 | 69, 70, 70 |
| `peak-ram` | 0.7.0 | 0.20, 0.21, 0.21 | 0.73, 0.72, 0.78 | 0.01, 0.02, 0.02 | 91, 92, 91 | 1.00, 1.00, 1.01 | 0.109, 0.104, 0.110 | 0.021, 0.038, 0.034 | 67, 70, 75 |
| | `04fc86be` | 0.20, 0.20, 0.21 | 0.64, 0.68, 0.70 | 0.01, 0.01, 0.04 | 92, 92, 91 | 1.00, 1.00, 1.00 | 0.106, 0.103, 0.107 | 0.026, 0.019, 0.030 | 70, 69, 71 |
| Stallers | 0.7.0 | 0.21, 0.23, 0.22 | 1.25, 1.41, 1.33 | 0.01, 0.02, 0.02 | 91, 91, 91 | 1.03, 1.03, 1.03 | 0.116, 0.118, 0.124 | 0.030, 0.019, 0.022 | 70, 73, 78 |
| | `04fc86be` | 0.23, 0.21, 0.23 | **1.82, 2.01, 1.91** | 0.02, 0.02, 0.10 | 92, 91, 90 | 1.12, 1.17, 1.13 | 0.140, 0.148, 0.147 | 0.023, 0.024, 0.019 | 76, 76, 76 |
| Agents (`fans`) | 0.7.0 | 0.19, 0.18, 0.19 | 1.88, 2.11, 2.64 | 0.01, 0.01, 0.01 | 90, 92, 90 | 1.05, 1.03, 1.01 | 0.386, 0.355, 0.424 | 0.178, 0.153, 0.074 | 84, 86, 95 |
| | `04fc86be` | 0.19, 0.18, 0.17 | 1.57, 2.08, 1.79 | 0.02, 0.01, 0.01 | 90, 91, 90 | 1.02, 1.02, 1.02 | 0.377, 0.387, 0.415 | 0.086, 0.106, 0.122 | 86, 84, 97 |

Stallers read 1.8, 3.0 and 2.2% of conversations under 0.7.0, and then 8.2, 11.2 and 8.6%. Of queries they read 1.1, 1.9 and 1.4%, and then 5.1, 7.1 and 5.4%.
These stallers send no false complaints, which is [0.7.0's best case](deleting-complaints.md#options).

**Seeds differ by as much as versions do.** The aged network's worst run is no better than 0.7.0's best, so only the pairs show its gain. Agents' p99 under 0.7.0 was 1.29 to 1.66 s on the earlier seeds.
And 0.7.0's aged network has 0.90 s here, where [it had 1.09](earlier-figures.md#070-beside-060) on the older traffic and other seeds. That is no gain of the product's.

Each run reported only its three commonest causes, so a second figure here may be a little low.

| The slowest hundredth | Commonest causes in 0.7.0 | In `04fc86be` |
|---|---|---|
| Aged, of 80 | `reread_own` 38, `reread_shared` 16 | `reread_own` 50, `reread_shared` 18 |
| `peak-ram`, of 80 | `reread_shared` 36, `detour:host_busy` 13 | `reread_shared` 50, `detour:host_busy` 9 |
| Stallers, of 80 | `detour:busy` 42, `detour:host_busy` 11 | `detour:busy` 63, `reread_shared` 11 |
| Agents, of 36 | `host_queue` 27, `reread_own` 9 | `host_queue` 27, `reread_own` 7 |

A typical query spends 0.17 to 0.20 s on its paths, in both versions.

## Commit `7494cceb`

    python experiments/main_job.py --cases peak new fans readers --seed 8841

**The aged network's p99 is better on every seed again, by 8 to 17%, but misses its target of 0.8 s on all three. A new network gains 1 to 14%, and agents 17 to 57%. Documents gain on two seeds of three.**
Agents meet their target on one seed, and documents on none.

Seeds are 8841 to 8843. We chose the aged network and agents again because they had varied most. **Other tenants took 1.5% of the machine in 0.7.0's 8841, which flatters 0.8.0 on that seed.** They took 0.3% in 0.8.0's, and otherwise under 0.1%.

| Network | Version | Median | p99 | Load's lag, p99 | Cache hits, % | Hosts that read | Prefill, s a query | Audits, likewise | CPU, ms a query |
|---|---|---|---|---|---|---|---|---|---|
| Aged | 0.7.0 | 0.26, 0.22, 0.23 | 1.08, 0.98, 1.00 | 0.08, 0.01, 0.01 | 85, 85, 86 | 1.03, 1.02, 1.02 | 0.164, 0.158, 0.166 | 0.027, 0.027, 0.038 | 79, 66, 64 |
| | `7494cceb` | 0.24, 0.24, 0.23 | 0.90, 0.90, 0.87 | 0.01, 0.01, 0.01 | 86, 85, 85 | 1.02, 1.01, 1.02 | 0.169, 0.175, 0.162 | 0.027, 0.028, 0.029 | 66, 69, 69 |
| New | 0.7.0 | 0.42, 0.41, 0.38 | 2.66, 2.62, 2.28 | 0.02, 0.02, 0.02 | 56, 60, 67 | 1.16, 1.11, 1.10 | 0.507, 0.418, 0.374 | 0.030, 0.030, 0.028 | 80, 72, 77 |
| | `7494cceb` | 0.43, 0.37, 0.39 | 2.28, 2.59, 2.04 | 0.01, 0.01, 0.01 | 55, 63, 65 | 1.15, 1.10, 1.10 | 0.475, 0.410, 0.382 | 0.029, 0.025, 0.028 | 69, 80, 70 |
| Agents (`fans`) | 0.7.0 | 0.18, 0.19, 0.21 | 1.56, 1.24, 2.96 | 0.01, 0.01, 0.01 | 91, 92, 91 | 1.02, 1.02, 1.04 | 0.367, 0.368, 0.415 | 0.117, 0.220, 0.205 | 98, 94, 91 |
| | `7494cceb` | 0.19, 0.18, 0.17 | 1.29, 0.89, 1.28 | 0.01, 0.01, 0.01 | 91, 92, 91 | 1.02, 1.01, 1.02 | 0.359, 0.335, 0.396 | 0.138, 0.210, 0.171 | 98, 100, 97 |
| Documents (`readers`) | 0.7.0 | 0.24, 0.22, 0.21 | 1.30, 1.58, 1.40 | 0.02, 0.01, 0.01 | 83, 85, 86 | 1.05, 1.05, 1.04 | 0.593, 0.520, 0.524 | 0.089, 0.098, 0.106 | 104, 91, 87 |
| | `7494cceb` | 0.20, 0.22, 0.21 | 1.17, **1.64**, 1.29 | 0.01, 0.01, 0.01 | 83, 85, 86 | 1.04, 1.05, 1.04 | 0.600, 0.533, 0.517 | 0.074, 0.082, 0.105 | 96, 102, 94 |

None of these networks has colluders. Agents' runs had 935 to 995 queries, so their p99 rests on ten.

| The slowest hundredth | Commonest causes in 0.7.0 | In `7494cceb` |
|---|---|---|
| Aged, of 82 | `reread_own` 52, `reread_shared` 17 | `reread_own` 54, `reread_shared` 16 |
| New, of 82 | `reread_shared` 58, `reread_own` 20 | `reread_shared` 73, `reread_own` 6 |
| Agents, of 30 | `host_queue` 24, `reread_own` 3 | `host_queue` 21, `reread_own` 4 |
| Documents, of 43 | `reread_shared` 22, `host_queue` 18 | `reread_shared` 23, `host_queue` 17 |

## All three together

The ratio is 0.8.0's p99 over 0.7.0's on the same seed.

| Network | Seeds | Better on | Median ratio | Its range | Meets its target on |
|---|---|---|---|---|---|
| Aged | 6 | 6 | 0.85 | 0.81 to 0.92 | 2 |
| `peak-ram` | 3 | 3 | 0.90 | 0.88 to 0.94 | 0 |
| Stallers | 6 | 0 | 1.43 | 1.02 to 1.74 | 0 |
| New | 6 | 6 | 0.91 | 0.84 to 0.99 | 0 |
| Agents | 9 | 7 | 0.84 | 0.43 to 1.12 | 2 |
| Documents | 6 | 4 | 0.91 | 0.79 to 1.08 | 0 |

After the aged network's first three seeds we wrote that it mostly met its target. The next three showed that it doesn't. 0.8.0 has not run beside the first version.
