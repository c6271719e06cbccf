# The peak among colluders

**Problem.** Earlier runs of the whole peak were short, had no epoch turn, or pinned the audit rate. The last had 546 refusals on two machines that nobody could explain.
This one ran for 30 minutes at `c770d0f` with default settings. Its figures are in [the manual](earlier-figures.md#the-peak-on-61-machines). It was run once. What it found on crowded gateways was later [reproduced on one machine and reduced](gateways-short-of-cpu.md).

## Each minute

| Minute | Right, % | Median | p99 | The load's own lag, p99 | Audits, % of model time | Scorings a second | Queries that colluders read, % |
|---|---|---|---|---|---|---|---|
| 1. Ramp | 97.995 | 0.57 | Endless | 0.32 | 33.5 | 520 | 23 |
| 2 | 98.808 | 0.42 | Endless | 0.68 | 40.3 | 634 | 14 |
| 3 | 99.923 | 0.31 | 1.81 | 0.13 | 27.8 | 316 | 11 |
| 4 | 99.982 | 0.27 | 1.40 | 0.05 | 19.4 | 200 | 11 |
| 5 | 99.977 | 0.27 | 1.38 | 0.04 | 19.8 | 198 | 11 |
| 6 | 99.985 | 0.27 | 1.39 | 0.04 | 20.0 | 203 | 10 |
| 7 | 99.998 | 0.27 | 1.40 | 0.04 | 19.2 | 207 | 11 |
| 8. Epoch turn | 99.493 | 0.32 | 7.98 | 1.64 | 19.5 | 204 | 11 |
| 9 | 99.999 | 0.28 | 1.49 | 0.06 | 19.6 | 204 | 11 |
| 10 | 99.998 | 0.28 | 1.40 | 0.06 | 19.3 | 202 | 11 |
| 11 | 99.999 | 0.28 | 1.55 | 0.07 | 19.3 | 205 | 10 |
| 12 | 99.990 | 0.29 | 1.71 | 0.09 | 12.8 | 130 | 10 |
| 13 | 99.988 | 0.28 | 1.45 | 0.06 | 4.7 | 68 | 10 |
| 14 | 99.996 | 0.28 | 1.37 | 0.05 | 4.2 | 58 | 10 |
| 15 | 99.994 | 0.28 | 1.36 | 0.05 | 4.1 | 57 | 10 |
| 16 | 99.983 | 0.27 | 1.34 | 0.05 | 4.1 | 58 | 10 |
| 17 | 99.981 | 0.28 | 1.35 | 0.06 | 4.0 | 54 | 10 |
| 18. Epoch turn, and a machine is destroyed at its end | 98.116 | 0.40 | Endless | 4.04 | 5.4 | 112 | 11 |
| 19 | 99.978 | 0.31 | 2.34 | 0.23 | 4.4 | 61 | 11 |
| 20. A site is cut off at 28 s | 94.269 | 0.45 | Endless | 0.45 | 10.1 | 128 | 12 |
| 21. It is healed at 8 s | 95.849 | 0.64 | Endless | 1.79 | 7.0 | 89 | 11 |
| 22. Power is cut at 58 s | 98.821 | 0.38 | Endless | 0.45 | 4.4 | 58 | 11 |
| 23. Power returns at 28 s | 52.472 | 6.56 | Endless | 1.98 | 11.6 | 90 | 6 |
| 24 | 99.987 | 0.27 | 1.72 | 0.09 | 4.1 | 56 | 10 |
| 25. Hosts vanish at 58 s | 99.950 | 0.28 | 2.07 | 0.17 | 4.5 | 60 | 11 |
| 26 | 98.693 | 0.44 | Endless | 0.42 | 8.4 | 113 | 11 |
| 27 | 99.306 | 0.41 | 5.80 | 0.41 | 3.7 | 57 | 10 |
| 28. Epoch turn, and they return at 28 s | 97.183 | 0.55 | Endless | 4.50 | 4.7 | 69 | 10 |
| 29 | 99.994 | 0.32 | 2.10 | 0.14 | 4.1 | 62 | 10 |
| 30 | 99.999 | 0.31 | 1.74 | 0.18 | 4.2 | 60 | 10 |

## Sizing

A rehearsal at a tenth of the size kept 4.2 cores busy for relays, 3.8 for hosts and 3.9 for 2,400 gateways, so we took 332 cores for about 40%. Relays got many small machines, because
[large ones had filled their tunnels](thirty-thousand-hosts.md#twenty-thousand-queries-a-second). That was right for relays and hosts, and **wrong for gateways**. Their machines were 58% busy when calm, and 75 to 90% after
every fault. The rehearsal had shown that rise in its power cut, and we sized by its calm. So the figures of the faults partly measure crowded gateways. 0.1.0's three minutes, the run, and the run with tools took 250 core-hours.

## What the tail is

Records now name their gateway, and the load's processes also logged the steps of each failed query, and of a quarter of the slow ones. In minutes 13 to 17:

| What a query of over 1 s met first | Share | A colluder was among its hosts | Over 1,000 tokens that a cache could have held were read again |
|---|---|---|---|
| A busy host | 53% | 38% | 60% |
| Nothing: its one attempt was slow | 22% | 12% | 33% |
| A late host | 20% | 88% | 33% |
| Its own gateway's uplink | 3% | 10% | 19% |

The load's own lag is 0.01 s of that p99. So the calm tail is mostly uneven load among hosts, and only a fifth is stalling.

## The refusals on two machines

We had suspected the retry budget. This time 79% of the refusals for overload came from the ten heaviest users, and 53% from the first, who sends 28 queries a second and four times that in a burst. In the stretches that we looked at, nearly all had waited for `uplink_full`.
No uplink was limited. They came only while the gateways' machines were crowded: in the first two minutes, at epoch turns and in faults. We infer that a gateway whose own process is late takes that for a slow uplink.
Each heavy user shared a process with 256 other gateways, so a real one would meet it less often. They decide several figures: without those ten, 99.98% were right while a sixth of the hosts were gone.

## Epoch turns

| Seconds from the second turn | -5 to 5 | 5 to 15 | 15 to 25 | 25 to 35 | 35 to 45 |
|---|---|---|---|---|---|
| Median added time | 0.29 | 5.8 | 0.81 | 0.32 | 0.30 |
| The load's lag, median and p99 | 0.001, 0.3 | 1.0, 6.1 | 0.04, 4.0 | 0.001, 1.4 | 0.001, 0.2 |

Blocks kept coming, and 71% of the slow queries had one attempt. The load's processes stopped for seconds, as [they did for 0.1.0](the-peak.md#what-an-hour-showed), where a profile showed hundreds of gateways each checking the new committee.
We took no profile this time. Relays also sent twice the bytes in those minutes, about 140 KB more for each gateway, which we have not explained. The next run should give a few real gateways some of the load, to tell the product from the test bed.

## The first minutes

In its second minute this release did worse than 0.1.0: 98.8% right against 99.5%. Audits then took 40% of the model's time, while a new network's hosts were all newcomers and 280 verdicts fell on cheats in three minutes. In the third minute p99 was 0.36 of 0.1.0's.
Those convictions raise the alarm for five minutes after the last of them, so audits reached their steady 4% only in minute 13. A run of ten minutes would have reported 19%.
