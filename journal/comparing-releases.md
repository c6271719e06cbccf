# Comparing 0.4.0 with 0.3.0

We ran the same comparison five times while 0.4.0 was being fixed, on one kind of machine and on seeds 801 to 803.
[The manual](earlier-figures.md#040-beside-030) has the command and the last, of `2c199d5`. These are the first four.

## At `057ad84`

Four networks ran side by side. No answer with tools was wrong.

| Run | Figure | 0.3.0 | `057ad84` |
|---|---|---|---|
| Tools | Refused as `overloaded`, % | 0, 0, 0 | 7.8, 9.4, 9.2 |
| | Audits' model time, s a query | 0.78, 0.73, 0.85 | 1.58, 1.49, 1.84 |
| Stallers | Upper bound on linked queries (`linked_share`), % | 9.4, 7.1, 10.0 | 10.3, 10.7, 15.1 |

## At `09fbc79`

Three networks ran side by side, none with tools. All queries were complete and right.

| Hosts | Figure | 0.3.0 | `09fbc79` |
|---|---|---|---|
| Honest | Median | 0.19, 0.19, 0.20 | 0.43, 0.43, 0.40 |
| | p99 | 0.80, 0.88, 1.07 | 3.17, 2.93, 2.48 |
| | Cache hits, % | 85, 84, 85 | 53, 50, 53 |
| | Prefill, s a query | 0.31, 0.30, 0.29 | 0.62, 0.59, 0.56 |
| | Overlay CPU, ms a query | 46, 44, 50 | 49, 50, 53 |
| 15% liars | Median | 0.21, 0.21, 0.20 | 0.42, 0.40, 0.44 |
| | p99 | 1.15, 1.15, 1.06 | 3.15, 3.05, 2.85 |
| | Cache hits, % | 84, 83, 86 | 56, 54, 59 |
| | Prefill, s a query | 0.35, 0.36, 0.33 | 0.64, 0.65, 0.64 |
| | Overlay CPU, ms a query | 47, 45, 52 | 53, 53, 57 |
| 15% stallers | Median | 0.26, 0.27, 0.28 | 0.62, 0.56, 0.50 |
| | p99 | 1.71, 1.91, 2.08 | 3.19, 3.62, 3.06 |
| | Cache hits, % | 77, 74, 73 | 45, 43, 49 |
| | Prefill, s a query | 0.39, 0.39, 0.40 | 0.61, 0.66, 0.65 |
| | Overlay CPU, ms a query | 52, 50, 59 | 58, 62, 64 |

## At `f304717`

Four networks ran side by side. In the first table's runs, of about 2,700 queries each, none was refused, failed or wrong.

| Hosts | Figure | 0.3.0 | `f304717` |
|---|---|---|---|
| Honest | Median | 0.20, 0.21, 0.20 | 0.47, 0.45, 0.45 |
| | p99 | 1.00, 1.06, 1.00 | 2.50, 2.57, 2.57 |
| | Cache hits, % | 84, 83, 83 | 51, 50, 49 |
| | Prefill, s a query | 0.32, 0.32, 0.31 | 0.62, 0.61, 0.62 |
| | Overlay CPU, ms a query | 47, 45, 48 | 58, 56, 53 |
| 15% liars | Median | 0.20, 0.20, 0.20 | 0.50, 0.46, 0.50 |
| | p99 | 1.18, 1.11, 1.00 | 2.71, 3.14, 3.35 |
| | Cache hits, % | 85, 85, 86 | 54, 55, 53 |
| | Prefill, s a query | 0.37, 0.36, 0.32 | 0.71, 0.70, 0.72 |
| | Overlay CPU, ms a query | 49, 48, 49 | 63, 60, 58 |
| | Upper bound on queries that colluders read, % | 24, 20, 22 | 28, 28, 29 |
| 15% stallers | Median | 0.25, 0.26, 0.26 | 0.67, 0.61, 0.62 |
| | p99 | 1.69, 1.82, 1.70 | 3.34, 3.33, 3.26 |
| | Cache hits, % | 78, 75, 78 | 43, 41, 42 |
| | Prefill, s a query | 0.38, 0.39, 0.36 | 0.70, 0.69, 0.69 |
| | Overlay CPU, ms a query | 53, 52, 55 | 71, 69, 65 |
| | Upper bound on queries that colluders read, % | 26, 30, 32 | 43, 31, 45 |
| | Upper bound on linked queries (`linked_share`), % | 9.0, 10.4, 11.0 | 15.1, 10.7, 15.8 |

Cache hits are the share of prompt tokens, of which an infinite cache would hold 93%. Prefill, CPU and the colluders' shares include the warm-up.
Some process waited for a core 14 to 15% of the time in 0.3.0, and 18 to 19% in 0.4.0, whose first run also lost some CPU to the machine's other tenants.

**With tools, 0.4.0 refuses queries that 0.3.0 answered.** With `--tools 0.2`, a fifth of conversations call tools, which needs
[nearly all of the hosts' time](bugs/tool-calls-overload-the-peak.md). 0.3.0's runs ended within 177 s.
**All three of 0.4.0's were stopped at a limit of 205 s, and gave no figures.** Seed 801 was then run on a machine that other work kept busy, and ended after 232 s.
That run may overstate the cost. On the quiet machine, the earlier `057ad84` refused 7.8, 9.4 and 9.2%.

| With tools | 0.3.0 | `f304717`, one run on a busy machine |
|---|---|---|
| Refused as `overloaded`, % | 0, 0, 0 | 4.4 |
| Failed otherwise | 0, 0, 0 | 0 |
| Wrong | 0, 0, 0 | 0 |
| Median | 0.77, 0.90, 1.33 | 9.8 |
| p99 | 9.9, 12.5, 16.2 | None, as over 1% were refused |
| Cache hits, % | 49, 46, 44 | 34 |
| Audits' model time, s a query | 0.72, 0.73, 0.88 | 1.36 |

## At `a302dfe`

Four networks ran side by side, and no answer was wrong.

**Other tenants took 46% of the machine during 0.3.0's first run,** whose figures are in brackets.
They took 13% during 0.4.0's first run, and 2 to 6% during the others.

| Hosts | Figure | 0.3.0 | `a302dfe` |
|---|---|---|---|
| Honest | Median | (3.08), 0.21, 0.24 | 0.54, 0.51, 0.47 |
| | p99 | (13.3), 1.00, 1.03 | 2.81, 2.83, 2.48 |
| | Refused or failed | (0), 0, 0 | 0, 0, 0 |
| | Cache hits, % | (84), 84, 83 | 48, 47, 51 |
| | Prefill, s a query | (0.35), 0.31, 0.31 | 0.64, 0.63, 0.60 |
| | Overlay CPU, ms a query | (65), 48, 49 | 60, 57, 55 |
| 15% liars | Median | (3.47), 0.21, 0.23 | 0.52, 0.46, 0.52 |
| | p99 | (11.2), 1.34, 1.65 | 3.24, 3.01, 2.88 |
| | Refused or failed | (0), 0, 0 | 0, 0, 0 |
| | Cache hits, % | (86), 85, 86 | 54, 55, 56 |
| | Prefill, s a query | (0.38), 0.33, 0.35 | 0.73, 0.69, 0.69 |
| | Overlay CPU, ms a query | (70), 50, 50 | 63, 59, 58 |
| | Upper bound on queries that colluders read, % | (25), 25, 23 | 31, 27, 28 |
| 15% stallers | Median | (5.79), 0.26, 0.28 | 0.69, 0.67, 0.68 |
| | p99 | (47.2), 1.88, 1.67 | 3.45, 3.87, 3.55 |
| | Refused or failed | (23), 0, 0 | 0, 1 (`no_verified_host`), 0 |
| | Cache hits, % | (80), 77, 78 | 42, 43, 43 |
| | Prefill, s a query | (0.46), 0.37, 0.38 | 0.72, 0.71, 0.70 |
| | Overlay CPU, ms a query | (84), 56, 57 | 71, 68, 67 |
| | Upper bound on queries that colluders read, % | (33), 27, 30 | 38, 38, 40 |
| | Upper bound on linked queries (`linked_share`), % | (11.5), 9.5, 10.6 | 13.4, 13.4, 13.9 |

Cache hits are the share of prompt tokens, of which an infinite cache would hold 93%. Prefill, CPU and the colluders' shares include the warm-up.
Some process waited for a core (49), 16 and 18% of the time in 0.3.0, and 22, 20 and 19% in 0.4.0.

**With tools, 0.4.0 refuses 2 to 6% of queries, and the others wait for seconds.** With `--tools 0.2`, a fifth of conversations call tools, which needs
[nearly all of the hosts' time](bugs/tool-calls-overload-the-peak.md). Every refused query was one without tools.

| With tools | 0.3.0 | `a302dfe` |
|---|---|---|
| Refused as `overloaded`, % | (5.6), 0, 0 | 2.3, 6.2, 5.8 |
| Refused or failed otherwise | (4), 0, 0 | 0, 0, 0 |
| Median | (11.5), 0.80, 1.37 | 8.9, 5.4, 7.3 |
| p99 | (None), 12.5, 15.8 | None, as over 1% were refused |
| Median of queries with tools | (17.2), 2.9, 3.8 | 13.2, 9.4, 13.3 |
| Their p99 | (63), 19, 25 | 84, 62, 68 |
| Cache hits, % | (64), 48, 43 | 34, 26, 26 |
| Audits' model time, s a query | (0.70), 0.69, 0.90 | 1.37, 1.33, 1.57 |

## What changed from `09fbc79` to `f304717`

Among honest hosts, p99 fell from 2.9 to 2.6 s, within the earlier runs' range, and 0.3.0's rose from 0.9 to 1.0. Among liars the median
rose from 0.42 to 0.50 s and prefill from 0.64 to 0.71 s, while 0.3.0's hardly moved. 0.4.0's overlay CPU rose by an eighth.
The fourth network made the machine busier, so we can't say how much of this is the code's.

**What went wrong.** We gave each run 205 s for its 120 s of load. That was too little for 0.4.0 with tools, and the benchmark prints
its figures only at the end, so [all three were lost](bugs/tool-calls-overload-the-peak.md#on-real-processes). Allow six minutes.

## What changed from `f304717` to `a302dfe`

Little that three runs can show. By their medians, the honest median went from 0.45 to 0.51 s, p99 from 2.6 to 2.8 s, and cache hits from 50 to 48%.
0.3.0's median rose too, from 0.20 to 0.21 and 0.24 s, on a noisier machine. With six minutes allowed, all runs with tools ended, the longest after 234 s.
One query among stallers was refused as `no_verified_host`. We don't know why.

**What went wrong.** During 0.3.0's first run the machine's 32 cores waited 3,327 s for the host's, in 225 s. Its times are at least seven times the usual without tools, and it refused queries.
We report it and leave it out of the ratios, which it would turn in 0.4.0's favour. There was no time to repeat it. The other waits were 103 and 359 s for 0.3.0, and 982, 309 and 243 s for 0.4.0.

## What changed from `a302dfe` to `2c199d5`

Without tools, nothing that three runs can show. With tools the median wait fell from 7.3 to 4.4 s, and fewer were refused on each seed.
The machine was quieter, so we can't say how much of that is the code's. Again one query among stallers was refused as `no_verified_host`, on another seed, and we did not trace it.

## The six mechanisms, before the cache

**The time to the first token is about the same, and the overlay takes about 12% more CPU.** A 32-core AMD EPYC virtual machine ran 0.4.0 (`12d39c3e`) and `2d98e9c9` in turn, on seeds 4401 to 4403.
Three new networks ran side by side, with the [same commands](earlier-figures.md#040-beside-030). Each had about 2,700 queries, and no answer was wrong. Later fixes, and stallers, were not measured.

| Hosts | Figure | 0.4.0 | `2d98e9c9` |
|---|---|---|---|
| Honest | Median | 0.50, 0.48, 0.41 | 0.51, 0.49, 0.43 |
| | p99 | 2.64, 3.71, 2.70 | 2.77, 3.14, 3.06 |
| | Cache hits, % | 51, 48, 52 | 50, 48, 50 |
| | Overlay CPU, ms a query | 53, 50, 53 | 60, 55, 60 |
| 15% liars | Median | 0.48, 0.47, 0.45 | 0.53, 0.49, 0.42 |
| | p99 | 3.08, 3.21, 2.86 | 2.96, **4.00, 3.61** |
| | Overlay CPU, ms a query | 55, 53, 57 | 65, 59, 64 |
| | Upper bound on queries that colluders read, % | 28, 27, 26 | 28, 28, 30 |
| With tools | Refused as `overloaded`, % | 8.2, 5.8, 6.6 | 4.0, 5.0, 4.1 |
| | Median | 6.6, 5.2, 5.2 | **14.5**, 4.9, 5.1 |
| | Overlay CPU, ms a query | 106, 104, 105 | 115, 107, 113 |

Nothing else was refused or failed. Other tenants disturbed two runs: the machine's cores waited 28 s in all in the first of `2d98e9c9`, and 16 s in the last of 0.4.0, against 2 to 5 s in the rest.
