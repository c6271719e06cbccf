# Timing 0.5.0 beside 0.4.0

Tool calls had only single runs on real processes, and the other kinds of traffic needed a comparison too.
Here 0.4.0 (`12d39c3e`) and a commit before 0.5.0 ran in turn, three times each, on a 32-core AMD EPYC virtual machine.

Model time is emulated. Every answer was compared with the reference. Times are in seconds, and each cell has the three runs in order, on seeds that nothing was tuned on.
A refused query counts as endless, and so does a percentile that lands on one (∞).

## Tool calls

    hearthnet bench --traffic peak --hosts 80 --relays 30 --embedded 1066 --processes 4 --link-delay \
        --set audit_rate=0.025 --warmup 70 --seconds 50 --age 7200 --profile peak-ram --tools 0.2 --seed 7101

The seeds were 7101 to 7103, with three networks side by side. No answer was wrong.
0.4.0 lacks `--age` and `peak-ram`, so its networks were new and had less memory. It doesn't report the wait from a call's last token to its release.

**A call's median falls from about 10 s to 1.2 s, but the targets for p99 are mostly missed.**

| `--tools 0.2` | 0.4.0 | `39dfa0c6` | Target |
|---|---|---|---|
| Queries | 2668, 2828, 2655 | 2631, 2758, 2627 | |
| Refused | 101, 287, 89 | 0, 0, 0 | 0 |
| Wait for release, median | | 0.365, **0.404**, 0.368 | 0.4 |
| Wait for release, p99 | | **10.09, 10.56, 10.16** | 7 |
| Calls' added time, median | 9.20, 11.61, 9.93 | 1.18, 1.26, 1.17 | |
| Calls' added time, p99 | 65.4, ∞, 51.0 | 11.6, 12.3, 13.8 | |
| Plain queries, median | 4.21, 5.16, 3.88 | 0.26, 0.26, 0.24 | |
| Plain queries, p99 | ∞, ∞, ∞ | 1.20, 1.17, 0.95 | |
| Cache hits, % | 26, 28, 26 | 83, 84, 87 | |
| Overlay CPU, ms a query | 117, 133, 105 | 113, 107, 118 | |

| With `--cheat honest+mute=12` too | 0.4.0 | `39dfa0c6` | Target |
|---|---|---|---|
| Queries | 2703, 2864, 2687 | 2648, 2770, 2630 | |
| Refused | 145, 200, 75 | 0, 0, **1** | 0 |
| Wait for release, median | | 0.97, 1.06, 0.96 | |
| Wait for release, p99 | | 19.65, 20.39, 22.88 | |
| That p99 over the first table's | | 1.95, 1.93, **2.25** | 2 |
| Calls' added time, median | 12.46, 18.01, 11.92 | 1.90, 2.00, 1.90 | |
| Calls' added time, p99 | ∞, 115.3, 90.6 | 21.8, 24.5, 23.5 | |
| Plain queries, median | 4.00, 5.38, 3.76 | 0.30, 0.32, 0.30 | |
| Plain queries, p99 | ∞, ∞, ∞ | 1.79, 2.24, 1.76 | |
| Cache hits, % | 31, 33, 29 | 81, 80, 82 | |
| Queries that the silent hosts read, % | 53, 58, 54 | 36, 36, 31 | |
| Overlay CPU, ms a query | 119, 143, 109 | 142, 128, 136 | |

| `--traffic peak-agents --tools 0.5` | `39dfa0c6` | Target |
|---|---|---|
| Queries, none refused | 2632, 2762, 2623 | |
| Wait for release, median | 0.29, 0.30, 0.28 | |
| Wait for release, p99 | **3.57, 2.96**, 2.35 | 2.5 |
| Calls' added time, median | 1.02, 1.03, 1.01 | |
| Calls' added time, p99 | 4.09, 3.88, 3.11 | |
| Plain queries, median | 0.25, 0.25, 0.24 | |
| Plain queries, p99 | 1.16, 1.50, 1.13 | |
| Cache hits, % | 88, 89, 90 | |
| Overlay CPU, ms a query | 149, 149, 163 | |

0.4.0 lacks `peak-agents`, and ran `peak` with `--tools 0.5`. All three of those runs were stopped at a limit of 330 s, and gave no figures.

Other tenants held the cores up for 531, 275 and 78 s in 0.4.0's runs, and for 278, 3 and 663 s in those of `39dfa0c6`.
The quiet second run misses too, so they don't explain the misses. The load generator's lag at p99 was at most 0.16 s for 0.4.0, and 0.05 s for `39dfa0c6`.

An earlier single run, of `d5e1fc4b` on seed 6701, had a p99 wait of 4.46 s, and 9.03 s with silent jurors. These are over twice as long, and the cause wasn't sought.
These seeds weren't run without tools, without `peak-ram` or with `--held`.
`39dfa0c6` is from before [the fixes to ageing](large-runs.md#the-second-try), whose effect on these figures is unknown.

## Other traffic, on new networks

    hearthnet bench --traffic chat --hosts 80 --relays 30 --embedded 1066 --processes 4 --link-delay \
        --set audit_rate=0.025 --warmup 50 --seconds 40 --seed 7201

The seeds were 7201 to 7203, and the runs are shorter than those above. `heavy`, `documents` and `flash` ran side by side.
The other three networks started 128 s later, while the first ones were ending. Each had about 2,100 queries, and the heavy user sent 4,100 more.
No answer was wrong. The only failures were 0.4.0's refusals of the heavy user: 3333, 1515 and 1500 queries.

The target is a p99 at most 0.1 s over 0.4.0's. **`unshared` misses it in two runs, by being 0.21 and 0.27 s slower, and `chat` in one, at 0.16 s. The overlay takes 12 to 75% more CPU.**
The heavy user is no longer refused, and waits half a minute instead.

| Traffic | Figure | 0.4.0 | `ced62f8c` |
|---|---|---|---|
| `chat` | Added time, median | 0.23, 0.16, 0.16 | 0.23, 0.20, 0.21 |
| | Added time, p99 | 0.99, 0.62, 0.74 | 0.94, 0.78, 0.80 |
| | Cache hits, % | 81, 82, 80 | 83, 84, 80 |
| | Overlay CPU, ms a query | 58, 50, 46 | 87, 77, 79 |
| `agents` | Added time, median | 0.27, 0.17, 0.18 | 0.26, 0.20, 0.22 |
| | Added time, p99 | 2.82, 2.02, 2.48 | 2.65, 1.88, 2.57 |
| | Cache hits, % | 81, 83, 84 | 85, 87, 85 |
| | Overlay CPU, ms a query | 64, 54, 53 | 91, 81, 90 |
| `documents` | Added time, median | 6.00, 2.45, 3.13 | 1.39, 1.24, 0.74 |
| | Added time, p99 | 39.25, 7.10, 7.62 | 9.30, 6.30, 4.02 |
| | Cache hits, % | 40, 38, 38 | 53, 43, 53 |
| | Overlay CPU, ms a query | 96, 90, 91 | 112, 115, 102 |
| `unshared` | Added time, median | 0.28, 0.20, 0.17 | 0.36, 0.32, 0.32 |
| | Added time, p99 | 1.21, 1.05, 1.05 | 1.30, 1.26, 1.32 |
| | Cache hits, % | 0, 0, 0 | 0, 0, 0 |
| | Overlay CPU, ms a query | 66, 58, 52 | 98, 87, 91 |
| `flash` | Added time, median | 1.75, 0.75, 0.73 | 0.82, 0.56, 0.50 |
| | Added time, p99 | 9.88, 4.17, 2.77 | 4.13, 2.61, 2.25 |
| | Cache hits, % | 42, 35, 38 | 50, 53, 55 |
| | Overlay CPU, ms a query | 76, 63, 62 | 101, 95, 95 |
| `heavy` | Other users' median | 1.31, 0.73, 0.74 | 0.72, 0.60, 0.54 |
| | Other users' p99 | 8.73, 3.02, 3.75 | 4.38, 2.77, 2.77 |
| | The heavy user's median | ∞, 6.67, 6.20 | 37.81, 35.38, 23.45 |
| | The heavy user's p99 | ∞, ∞, ∞ | 41.09, 42.75, 32.98 |
| | Cache hits, % | 46, 30, 30 | 30, 30, 32 |
| | Overlay CPU, ms a query | 25, 30, 30 | 40, 42, 43 |

**None of these runs was quiet.** Other tenants held the cores up for 3,970, 860 and 349 s in 0.4.0's runs, and for 2,395, 1,032 and 667 s in those of `ced62f8c`.
The first pair says little, since the load generator's lag at p99 reached 1.5 s. In the other pairs it was at most 0.31 s, and under 0.02 s for `chat`, `agents` and `unshared`.
`agents` and `documents` weren't run on aged networks with `peak-ram`.
