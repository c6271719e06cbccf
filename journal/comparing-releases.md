# Comparing 0.4.0 with 0.3.0

We ran the same comparison three times while 0.4.0 was being fixed, on one kind of machine and on seeds 801 to 803.
[The manual](../docs/performance.md#040-beside-030) has the command and the last, of `f304717`. These are the first two.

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

## What the last one changed

Among honest hosts, p99 fell from 2.9 to 2.6 s, within the earlier runs' range, and 0.3.0's rose from 0.9 to 1.0. Among liars the median
rose from 0.42 to 0.50 s and prefill from 0.64 to 0.71 s, while 0.3.0's hardly moved. 0.4.0's overlay CPU rose by an eighth.
The fourth network made the machine busier, so we can't say how much of this is the code's.

**What went wrong.** We gave each run 205 s for its 120 s of load. That was too little for 0.4.0 with tools, and the benchmark prints
its figures only at the end, so [all three were lost](bugs/tool-calls-overload-the-peak.md#on-real-processes). Allow six minutes.
