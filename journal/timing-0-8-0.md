# Timing 0.8.0

This page sets 0.8.0's commits beside 0.7.0 (`e990cdb1`), among 80 hosts. It has every run whose result we saw, and none was repeated. No answer was wrong, and no query failed.

**Method.** `experiments/main_job.py` played four networks side by side, on eight cores each of a 32-core AMD EPYC virtual machine, with emulated model time. The versions took turns, 0.7.0 first.
Both played the same traffic: 0.7.0 was given the newer `main_job.py`, and `traffic.py` and `workload.py` of `lab/bench/`. On a trial seed, both then made the same turns, byte for byte.
That traffic has changed, so these figures don't compare with [0.7.0's own](timing-0-7-0.md).
One difference of the test bed remains. In `04fc86be` and later, idle gateways that share a process take turns at the ledger's messages. That could flatter 0.8.0, but the gateway's phase was among the three longest of a slowest hundredth in only two runs, both 0.7.0's: agents on 8851, and tool calls on 8853.

Times are added seconds to the first token, and a cell has one figure for each seed. A run has about 2,650 queries of the peak, or 1,000 to 1,400 of agents or documents, so a p99 rests on about 27 queries, or on 10 to 14.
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

## Commit `224785b2`

    python experiments/main_job.py --cases peak ram tools fans --seed 8851

**On the two quiet seeds, the aged network's p99 is 25% better and level, and `peak-ram`'s is 11% better and 7% worse. Agents gain 57 and 17%. A tool call's wait for its jurors shows no clear gain, and misses its target of 4 s on every seed.**
The aged network has 0.80 s on one seed, which is its target to the two places that we kept, and misses it on the others. `peak-ram` misses on all. Agents meet theirs on 8851, and narrowly on the disturbed 8853.

Seeds are 8851 to 8853, and all networks are aged. All but the first have `peak-ram`, and none has colluders. This commit has changes to the gateway's queue that the earlier ones lack. `c39d897f` then took one back, and `3fb159ee` and `b8635049` changed the gateway again. Those were not timed.

**Both runs of 8853 were disturbed: other tenants took 5.9% of the machine in 0.7.0's, and 7.5% in 0.8.0's.** 0.7.0's load ran later, and paths made most of its tail in the first two networks, so that seed probably flatters 0.8.0. They took 0.2% in 0.8.0's 8852, and otherwise under 0.1%.

| Network | Version | Median | p99 | Load's lag, p99 | Cache hits, % | Hosts that read | Prefill, s a query | Audits, likewise | CPU, ms a query |
|---|---|---|---|---|---|---|---|---|---|
| Aged | 0.7.0 | 0.23, 0.21, 0.27 | 1.06, 0.84, 1.48 | 0.04, 0.01, 0.24 | 86, 88, 87 | 1.02, 1.01, 1.02 | 0.162, 0.138, 0.155 | 0.032, 0.031, 0.033 | 70, 63, 86 |
| | `224785b2` | 0.23, 0.22, 0.28 | 0.80, 0.84, 0.91 | 0.01, 0.02, 0.11 | 86, 88, 87 | 1.01, 1.01, 1.01 | 0.153, 0.140, 0.146 | 0.028, 0.038, 0.027 | 66, 77, 90 |
| `peak-ram` | 0.7.0 | 0.21, 0.20, 0.24 | 0.76, 0.68, 1.21 | 0.04, 0.01, 0.22 | 91, 92, 92 | 1.01, 1.01, 1.01 | 0.103, 0.099, 0.103 | 0.025, 0.033, 0.028 | 70, 64, 86 |
| | `224785b2` | 0.20, 0.21, 0.25 | 0.68, **0.73**, 0.82 | 0.01, 0.02, 0.13 | 92, 92, 92 | 1.01, 1.00, 1.01 | 0.114, 0.101, 0.109 | 0.032, 0.037, 0.026 | 68, 76, 91 |
| Tool calls (`tools`), all queries | 0.7.0 | 0.44, 0.28, 0.39 | 6.80, 3.66, 4.39 | 0.05, 0.03, 0.32 | 79, 88, 85 | 1.16, 1.03, 1.03 | 0.233, 0.143, 0.154 | 0.555, 0.323, 0.325 | 108, 101, 118 |
| | `224785b2` | 0.41, 0.31, 0.33 | 6.69, 3.44, 3.77 | 0.04, 0.06, 0.09 | 79, 88, 86 | 1.12, 1.03, 1.03 | 0.229, 0.151, 0.157 | 0.515, 0.297, 0.328 | 107, 123, 116 |
| Agents (`fans`) | 0.7.0 | 0.20, 0.19, 0.24 | 3.25, 2.28, 2.35 | 0.01, 0.02, 0.07 | 92, 91, 90 | 1.04, 1.04, 1.05 | 0.384, 0.367, 0.423 | 0.140, 0.103, 0.124 | 81, 74, 111 |
| | `224785b2` | 0.20, 0.20, 0.22 | 1.40, 1.89, 1.63 | 0.01, 0.02, 0.05 | 92, 91, 90 | 1.01, 1.03, 1.02 | 0.347, 0.367, 0.353 | 0.094, 0.118, 0.135 | 79, 82, 110 |

In `tools`, a fifth of conversations call tools, so a p99 of calls rests on about five.

| Seconds | Version | Median | p99 |
|---|---|---|---|
| From a call's last token to its release | 0.7.0 | 0.65, 0.37, 0.48 | 9.45, 6.12, 9.85 |
| | `224785b2` | 0.70, 0.38, 0.42 | **10.39**, 4.74, 9.48 |
| A call's whole added wait | 0.7.0 | 1.59, 1.17, 1.35 | 12.33, 7.38, 11.02 |
| | `224785b2` | 1.65, 1.20, 1.28 | 10.48, 5.85, 10.74 |
| Other queries' added wait | 0.7.0 | 0.33, 0.24, 0.32 | 2.32, 0.95, 1.79 |
| | `224785b2` | 0.34, 0.27, 0.29 | 1.78, **1.00**, 1.00 |

Again each run reported only its three commonest causes, so a figure may be low.

| The slowest hundredth | Commonest causes in 0.7.0 | In `224785b2` |
|---|---|---|
| Aged, of 83 | `reread_own` 31, `paths` 17 | `reread_own` 54, `reread_shared` and `host_queue` 6 each |
| `peak-ram`, of 83 | `paths` 35, `reread_shared` 15 | `reread_shared` 36, `paths` 14 |
| `tools`, of 67 | `reread_shared` 14, `reread_own` 10 | `reread_shared` 20, `detour:busy` 16 |
| Agents, of 41 | `host_queue` 22, `reread_own` 12 | `host_queue` 30, `reread_own` 11 |

A typical query spends 0.18 to 0.22 s on its paths, in both versions.

## All four together

The ratio is 0.8.0's p99 over 0.7.0's on the same seed.

| Network | Seeds | Better on | Median ratio | Its range | Meets its target on |
|---|---|---|---|---|---|
| Aged | 9 | 8 | 0.83 | 0.61 to 1.00 | 2, and one is at it |
| `peak-ram` | 6 | 5 | 0.90 | 0.68 to 1.07 | 0 |
| Stallers | 6 | 0 | 1.43 | 1.02 to 1.74 | 0 |
| New | 6 | 6 | 0.91 | 0.84 to 0.99 | 0 |
| Agents | 12 | 10 | 0.83 | 0.43 to 1.12 | 4 |
| Documents | 6 | 4 | 0.91 | 0.79 to 1.08 | 0 |
| A tool call's wait until release | 3 | 2 | 0.96 | 0.77 to 1.10 | 0 |

Without the disturbed 8853, the aged network's median is 0.85 and its best 0.75, and `peak-ram`'s are 0.90 and 0.88. Agents then meet their target on three seeds.

After the aged network's first three seeds we wrote that it mostly met its target. The next three showed that it doesn't. 0.8.0 has not run beside the first version.
