# Figures of earlier commits

[docs/performance.md](../docs/performance.md) has replaced these. Each is of the commit that it names.

Model time is emulated, and every answer is compared with the reference. Times are added seconds to the first token, on seeds that nothing was tuned on.

## 0.7.0 beside 0.6.0

These are of [the main job](../docs/performance.md#the-main-job), on 0.7.0's traffic and with its targets. Bold runs missed theirs.

    python experiments/main_job.py --cases peak ram stallers new agents --seed 9631

0.6.0 (`25a1af8b`) and `d3c3f7fe` took turns on a 32-core AMD EPYC virtual machine, with seeds 9631 to 9633. Every answer
was complete and right.

| Network | Median | p99 in 0.6.0 | p99 in 0.7.0 | Target | What makes its tail |
|---|---|---|---|---|---|
| Aged | 0.23, 0.24, 0.23 | 0.93, 0.95, 1.16 | **1.08, 1.14, 1.09** | 0.7 | Evicted conversations |
| ... with `peak-ram` | 0.21, 0.21, 0.20 | 0.70, 0.73, 0.75 | **0.67, 0.77, 0.72** | 0.5 | Shared texts that the host lacks |
| ... and 15% stallers | 0.22, 0.22, 0.23 | 2.08, 2.14, 2.25 | **1.57, 1.36, 1.49** | 1.0 | Detours after a decline |
| New | 0.38, 0.38, 0.39 | 2.38, 3.28, 2.51 | **2.53, 3.11, 2.55** | 1.5 | Shared texts that the host lacks |
| Agents, aged, with `peak-ram` | 0.16, 0.18, 0.17 | 2.04, 1.75, 1.31 | 0.70, 0.75, 1.13 | 1.2 | Those texts, and hosts' queues |

- **Each p99 rests on 27 queries, or 10 for agents,** so a gap of 0.1 s between two runs may be chance.
- **There were worse runs.** A few commits earlier, the aged network's p99 reached 1.39 s. Among stallers, one of two
  longer runs had 5.5 s.
- **Hosts' model time** for prompts and audits should be no higher than 0.6.0's. It was lower in 12 of the 15 runs, within
  2% in two, and 28% higher in one of the aged network.

Questions on long documents were not timed on this code. [The journal](timing-0-7-0.md) has each run's costs,
and [what caches could still gain](what-caches-can-reach.md).

### Tool calls in 0.7.0

A tool call is held until jurors have checked it. **That wait missed its target, and was no
shorter than 0.6.0's.** This is the case `tools` of `experiments/main_job.py`: an aged network with `peak-ram`, where a fifth of conversations call
tools. Each version ran only once, on 16 cores and seed 9641. Every answer was complete and right.

| Seconds, at the median and p99 | 0.6.0 | 0.7.0, at `d3c3f7fe` | Target for p99 |
|---|---|---|---|
| From a call's last token to its release | 0.40, 8.12 | 0.41, **8.96** | 4 |
| A call's whole added wait | 1.19, 9.81 | 1.22, 10.54 | |
| Other queries' added wait | 0.26, 1.11 | 0.27, 1.40 | |

[Three runs on six cores](timing-0-7-0.md#the-first-version-tool-calls-and-the-heavy-gateway) had a p99 of 4.8
to 13.6 s until release, against 0.6.0's 6.4 to 15.2, and each version refused a few queries once. But their load ran
late, so they partly measured a lack of CPU.

## Since 0.5.0

**[The fixes](../CHANGELOG.md#060) leave the median wait unchanged, and make p99 about 0.06 s worse. A heavy
gateway needs about two thirds more CPU, and falls behind at 100 queries a second.**

0.5.0 (`636448a9`) and `d57c7955`, which has most of them, ran in turn on a 32-core AMD EPYC virtual machine. Every
answer was complete and right.

| Run | Figure | 0.5.0 | `d57c7955` |
|---|---|---|---|
| [The main job](#050-beside-040), honest and aged, with seeds 7301 to 7303 | Median | 0.21, 0.22, 0.22 | 0.23, 0.22, 0.22 |
| | p99 | 1.09, 0.84, 1.01 | 1.15, 0.89, 1.09 |
| [One heavy gateway](../docs/performance.md#one-heavy-gateway), at 100 a second, with seeds 7501 to 7503 | Its CPU, ms a query | 9.5 to 10.7 | 15.0 to 19.0 |
| | Median seconds to the first token | 0.23 to 0.29 | 2.5 to 7.7 |

[The journal](cost-of-the-fixes.md) has the other figures of those runs, and what they leave out.

## 0.7.0 on 118 machines

One run of `636cd961` on seed 7603, by [the manual's method](../docs/performance.md#the-peak-at-full-size), but with the relays on 54 machines of four cores. Service returned 18.4 s after the power cut, and one query ended 0.7 s late.
Cache hits were 83%, and colluders read 10% of conversations.

| Stretch | Complete and right | Median | p99 | The load's lag, p99 |
|---|---|---|---|---|
| Minutes 2 and 3, while the first cheats are caught | 99.96% | 0.34 | 1.83 | 0.05 |
| All after that, but for the two outages, 15 s before each and 30 s after | 99.994% | 0.38 | **2.23** | 0.16 |
| ... up to the first outage | 99.991% | 0.37 | 1.92 | 0.09 |
| ... the 30 s around an epoch's turn | 99.98% | 0.36 | 1.89 | 0.18 |
| ... the 30 s after a machine of relays is destroyed | 100% | 0.37 | 1.96 | 0.07 |
| ... the minute after the next turn, which redraws every aged text's slots | 99.999% | 0.44 | **2.81** | 0.49 |
| ... the next 3.5 minutes, while the slots move | 99.994% | 0.37 | 2.35 | 0.18 |
| A site with 500 hosts and 30 relays is cut off for 40 s: other users, until 30 s after | 100% | 0.55 | 4.32 | 0.66 |
| From 30 to 95 s after that heal, all users | 99.99% | 0.41 | 2.37 | 0.07 |
| A third of the relays lose power for 30 s | Refused, once leases lapse | | | |
| From 30 to 60 s after they are started again | 100% | 0.35 | 2.52 | 0.10 |

## 0.7.0's first run on 118 machines

One run of `df1e2b76` on seed 7502, by [the manual's method](../docs/performance.md#the-peak-at-full-size), but probably without compiled bytecode. Service returned 24.7 s after the power cut.

| Stretch | Complete and right | Median | p99 | The load's lag, p99 |
|---|---|---|---|---|
| Minutes 2 and 3, while the first cheats are caught | 99.94% | 0.37 | 2.12 | 0.10 |
| All after that, but for the two outages, 15 s before each and 30 s after | 99.991% | 0.39 | **2.60** | 0.36 |
| ... up to the first outage | 99.98% | 0.38 | 2.08 | 0.11 |
| ... the 30 s around an epoch's turn | 99.99% | 0.39 | 2.21 | 0.22 |
| ... the 30 s after a machine of relays is destroyed | 99.98% | 0.39 | 2.14 | 0.10 |
| ... the minute after the next turn, which redraws every aged text's slots | 99.995% | 0.43 | **3.80** | 1.37 |
| ... the next 3.5 minutes, while the slots move | 99.997% | 0.40 | 2.56 | 0.35 |
| A site with 500 hosts and 30 relays is cut off for 40 s: other users, until 30 s after | 99.99% | 0.61 | 6.15 | 1.88 |
| From 30 to 95 s after that heal, all users | 99.99% | 0.41 | 2.53 | 0.25 |
| A third of the relays lose power for 30 s | Refused, once leases lapse | | | |
| From 30 to 60 s after they are started again | 99.99% | 0.40 | 5.17 | 0.83 |

No query ended twice or late, and every wrong answer was a cheat's. Verdicts had one order and survived, bans held within
11 s, and no honest host was punished. Two checks failed: the late return, and the share of queries that complete outside
outages. The run doesn't check privacy. Cache hits were 81%, and colluders read 10% of conversations. [The
journal](where-the-time-goes.md#the-whole-peak-df1e2b76) has it by phase.

## 0.5.0's tool calls

These are of an aged network with `--profile peak-ram --tools 0.2`. No query was refused or wrong.

| Seconds | Median | p99 |
|---|---|---|
| From a call's last token to its release. The targets are 0.4 and 7 | 0.39, 0.36, 0.34 | **7.43, 7.48**, 5.98 |
| A call's whole added time | 1.20, 1.16, 1.12 | 8.89, 9.87, 6.71 |
| Other queries | 0.25, 0.24, 0.25 | 1.04, 0.98, 1.17 |

At that load 0.4.0 refused 3 to 10% of all queries, and its calls took about 10 s at the median. [The
journal](timing-0-5-0.md) has those runs, and earlier commits' with silent jurors, with shared system prompts
and with other traffic. Several miss their targets. Without main memory, or with 13% of plain answers held, p99 is [over
30 s in simulation](what-jurors-keep.md).

## 0.5.0 on 118 machines

One run of `f977e748` on seed 7405, by [the manual's method](../docs/performance.md#the-peak-at-full-size). Its faults came four to five minutes later, so the second turn fell between its outages.

| Stretch | Complete and right | Median | p99 |
|---|---|---|---|
| Minutes 2 and 3, while the first cheats are caught | 99.83% | 0.31 | 1.84 |
| All after that, but for the two outages, 15 s before each and 30 s after | 99.990% | 0.32 | 1.94 |
| ... up to the first outage | 99.987% | 0.31 | 1.71 |
| ... the 30 s around an epoch's turn | 99.95% | 0.33 | 1.84 |
| ... the 30 s after a machine of relays is destroyed | 99.988% | 0.33 | 1.77 |
| ... the 80 s after the next turn, which moves every aged text to new hosts at once | 99.993% | 0.42 | **3.24** |
| A site with 500 hosts and 30 relays is cut off for 40 s: other users, until 30 s after | 100% | 0.43 | 3.20 |
| From 30 to 40 s after that heal, all users | 99.985% | 0.37 | 1.86 |
| A third of the relays lose power for 30 s | Refused, once leases lapse | | |
| From 30 to 60 s after they are started again | 100% | 0.30 | 1.96 |

No query ended twice or late, and every wrong answer was a cheat's. Verdicts had one order and survived, bans held, and
no honest host was punished. **One check failed:** service returned 15.2 s after the power, where 15 are allowed. The
run doesn't check privacy. Cache hits were 81%, and a query took 87 ms of CPU in all.

## 0.5.0 beside 0.4.0

    hearthnet bench --traffic peak --hosts 80 --relays 30 --embedded 1066 --processes 4 --link-delay \
        --set audit_rate=0.025 --warmup 70 --seconds 50 --age 7200 --seed 7301

Liars add `--cheat brag=12`. Stallers add `--cheat brag+picky+haggle=12 -- --byzantine 4`, so four relays collude too.
A new network has no `--age`. Nor has 0.4.0, which age hardly helps.

**On an aged network the median is half of 0.4.0's, and p99 among honest hosts about a third. On a new one p99 is no
better. The overlay takes 20 to 60% more CPU.** The goal for p99 is 0.5 s, and no run meets it.

0.4.0 (`12d39c3e`) and `c2dda6ef` ran in turn on a 32-core AMD EPYC virtual machine, with up to five networks side by
side. Each cell has seeds 7301 to 7303. Each network had about 2,600 queries, and all were complete and right.

| Network | Version | Median | p99 | Its target | Cache hits, % | CPU, ms a query |
|---|---|---|---|---|---|---|
| Honest | The first, `0dc3ebf` | 0.18, 0.17, 0.19 | 2.20, 2.05, 2.02 | | 69, 74, 70 | |
| | 0.4.0 | 0.46, 0.45, 0.48 | 2.88, 3.04, 2.45 | | 50, 48, 50 | 52, 53, 50 |
| | New | 0.42, 0.40, 0.43 | **3.00, 3.21**, 2.22 | 0.4.0's + 0.1 | 54, 57, 56 | 79, 75, 79 |
| | Aged | 0.22, 0.21, 0.22 | **1.09**, 0.78, **1.04** | 1.0 | 84, 87, 86 | 69, 68, 74 |
| | Aged, `--profile peak-ram` | 0.20, 0.21, 0.20 | 0.72, **0.83, 0.92** | 0.8 | 92, 91, 91 | 71, 71, 70 |
| 15% liars | 0.4.0 | 0.45, 0.45, 0.47 | 3.40, 3.60, 2.72 | | 54, 56, 57 | 53, 56, 52 |
| | Aged | 0.23, 0.21, 0.22 | **1.21, 1.22**, 1.12 | 1.2 | 85, 88, 88 | 70, 69, 75 |
| 15% stallers | 0.4.0 | 0.62, 0.62, 0.58 | 3.16, 3.96, 2.91 | | 41, 42, 45 | 60, 63, 56 |
| | Aged | 0.29, 0.26, 0.29 | 1.91, 1.76, 2.06 | 2.1 | 80, 84, 83 | 77, 76, 84 |

| Other costs | 0.4.0 | Aged |
|---|---|---|
| Hosts that read a prompt, if all are honest | 1.38, 1.36, 1.36 | 1.06, 1.03, 1.04 |
| Relays' KB a query, likewise. The middle relay adds bytes, and an aged network uploads no listed text | 37, 35, 37 | 34, 32, 34 |
| Upper bound on queries that liars read, % | 29, 29, 29 | 17, 20, 20 |
| ... and that stallers read | 39, 48, 37 | 30, 29, 34 |

- `--age` gives the hits and the median of a network that has really waited, but in [one
  comparison](ageing-a-benchmark.md#against-really-waiting) its p99 was a fifth better.
- The first version played 0.4.0's workload from `--save`, on a new network with its own default hosts. Its median is
  the best. It had no middle relay and far weaker privacy in the cache.

## 0.4.0 beside 0.3.0

**0.4.0's fixes cost speed. Among honest hosts the median is 2.3 times 0.3.0's, p99 is 2.5 times, and cache hits fall from 83% to 49%.** Hosts do twice the prefill.

A 32-core AMD EPYC virtual machine ran 0.3.0 (`46d3afd`) and 0.4.0 (`2c199d5`) in turn, on seeds 801 to 803, with four networks side by side.
Each network had about 2,700 queries, and no answer was wrong. Later fixes were not measured at this size.

    hearthnet bench --traffic peak --hosts 80 --relays 30 --embedded 1066 --processes 2 --link-delay \
        --set audit_rate=0.025 --warmup 70 --seconds 50 --seed 801

Liars add `--cheat brag=12`. Stallers add `--cheat brag+picky+haggle=12 -- --byzantine 4`, so four relays collude too. The fourth network adds `--tools 0.2`, and can take four minutes.

Other tenants took under 1% of the machine in every run.

| Hosts | Figure | 0.3.0 | `2c199d5` |
|---|---|---|---|
| Honest | Median | 0.22, 0.21, 0.19 | 0.52, 0.48, 0.47 |
| | p99 | 1.02, 0.93, 0.97 | 2.44, 2.66, 2.46 |
| | Refused or failed | 0, 0, 0 | 0, 0, 0 |
| | Cache hits, % | 83, 82, 85 | 49, 47, 50 |
| | Prefill, s a query | 0.33, 0.29, 0.29 | 0.62, 0.63, 0.60 |
| | Overlay CPU, ms a query | 57, 55, 53 | 63, 63, 60 |
| 15% liars | Median | 0.22, 0.23, 0.20 | 0.51, 0.47, 0.49 |
| | p99 | 1.08, 1.13, 1.20 | 3.27, 3.17, 2.76 |
| | Refused or failed | 0, 0, 0 | 0, 0, 0 |
| | Cache hits, % | 84, 83, 86 | 51, 51, 54 |
| | Prefill, s a query | 0.34, 0.35, 0.33 | 0.74, 0.71, 0.71 |
| | Overlay CPU, ms a query | 58, 57, 54 | 66, 67, 66 |
| | Upper bound on queries that colluders read, % | 16, 20, 20 | 29, 29, 32 |
| 15% stallers | Median | 0.28, 0.32, 0.27 | 0.63, 0.62, 0.61 |
| | p99 | 2.07, 2.12, 1.78 | 3.54, 3.20, 3.45 |
| | Refused or failed | 0, 0, 0 | 0, 0, 1 (`no_verified_host`) |
| | Cache hits, % | 77, 71, 74 | 46, 42, 44 |
| | Prefill, s a query | 0.41, 0.44, 0.39 | 0.70, 0.70, 0.68 |
| | Overlay CPU, ms a query | 65, 66, 60 | 75, 76, 76 |
| | Upper bound on queries that colluders read, % | 24, 38, 31 | 39, 37, 37 |
| | Upper bound on linked queries (`linked_share`), % | 8.3, 13.3, 10.7 | 13.6, 12.8, 12.8 |

Cache hits are the share of prompt tokens, of which an infinite cache would hold 93%. Prefill, CPU and the colluders' shares include the warm-up.
Without tools, some process waited for a core 16 to 18% of the time in 0.3.0, and 16 to 19% in 0.4.0.
[The journal](comparing-releases.md) has four earlier comparisons.

**With tools, 0.4.0 refuses 0.8 to 5.4% of queries, and the others wait for seconds.** With `--tools 0.2`, a fifth of conversations call tools, which needs
[nearly all of the hosts' time](bugs/tool-calls-overload-the-peak.md). Every refused query was one without tools.

| With tools | 0.3.0 | `2c199d5` |
|---|---|---|
| Refused as `overloaded`, % | 0, 0, 0 | 1.6, 0.8, 5.4 |
| Refused or failed otherwise | 0, 0, 0 | 0, 0, 0 |
| Median | 0.87, 0.83, 1.00 | 4.2, 4.4, 4.9 |
| p99, or none if over 1% were refused | 13.7, 12.4, 15.7 | None, 68, none |
| Median of queries with tools | 3.6, 2.8, 3.5 | 10.4, 9.1, 10.3 |
| Their p99 | 24, 21, 27 | 74, 66, 76 |
| Cache hits, % | 47, 48, 48 | 29, 29, 30 |
| Audits' model time, s a query | 0.80, 0.72, 0.90 | 1.41, 1.26, 1.49 |
| Overlay CPU, ms a query | 80, 74, 77 | 117, 115, 120 |

### An outage among 480 hosts

**On 480 hosts and one machine, 0.4.0 failed two checks that 0.3.0 passed.** Service came back later than the 15 s allowed (`service_returns`), in all three runs. In two, over 0.1% of queries
failed in calm (`completions`), mostly as `overloaded`. No other check failed. Relays that wake wait 5 s for word of a recovery, and 0.4.0 used a sixth more CPU, of which the machine was short.

The same kind of machine ran `46d3afd` and `ed80740` in turn, with about 49,000 queries in 160 s. Each host and relay was its own process, and 15% of both colluded.
Half of the relays, all honest, were paused for 35 s, and later 5% of the hosts were killed. No query called a tool.

| Seeds 2311 to 2313 | 0.3.0 | `ed80740` |
|---|---|---|
| Served again after the pause, s | 8.7, 8.7 | **16.6, 18.0, 15.7** |
| Failed in calm, of 26,000 to 28,000 | 1, 0 | **156, 29**, 12 |
| Failed after the kill, of 2,500 to 4,000 | 0, 0 | **69, 48**, 0 |
| Past their deadline | 0, 0 | 0, 0, 0 |
| Complete and right, with the outage, % | 82, 82 | 75, 74, 79 |
| Wrong, all from cheats | 255, 251 | 291, 264, 222 |
| p99 to the first text in calm, s | 3.3, 3.3 | 13.9, 11.9, 8.8 |
| CPU of the whole run, s | 4,275, 4,140, 4,250 | 5,004, 4,888, 4,917 |
| The load generator's lag at p99, s | 0.54, 0.52 | 1.19, 1.01, 0.90 |

On seed 2313, 0.3.0 gave only its CPU, through a bug of its `lab report`. Other tenants took under 2% of the machine.

**Larger runs did worse,** at the earlier `d63faac`, with one run each. On 560 hosts the same two checks failed: service was back after 17.5 s, and 0.5% failed in calm.
On 640 it was back after 29 s, 2.1% failed in calm, and 7 queries ended up to 6 s past their deadline (`within_deadline`), with the cores 89% busy. 0.3.0 passed every check at both sizes.
On 400 hosts with no outage, `8699787` passed every check that applied. [The journal](bugs/large-runs-were-not-repeated.md) has all of these runs. 0.4.0 has not run on more hosts.

To repeat it, run `python experiments/large/run.py one outage --seed 2311`. [One run](large-runs.md) on the way to 0.5.0 failed the same two checks, and `within_deadline`.

## Earlier releases

**Every figure from here on is of 0.3.0 or earlier, and so is each verdict on a target.** Other traffic and the runs on many machines were not repeated for 0.4.0.
Below, 0.3.0 is `fcb16c3`, 0.2.0 is `8cf4654`, 0.1.0 is `707f28b`, and the baseline is `0dc3ebf`. Runs of other commits name them.
[Another page](bugs/colluders-read-more-than-their-share.md#measured-again-for-070) has what colluders read in 0.4.0.

## Targets

| Target | Result in 0.3.0 | |
|---|---|---|
| 15% colluding read at most 22% | Under 20% on the peak's hardware. Up to 24% with unlimited hardware and lying relays. | Partly |
| ... and 28% with junk, or at three times the peak | 31%, and up to 40% | **Missed** |
| p99 of 0.7 s with honest hosts, 1.1 s with liars, and 1.7 s with the worst strategy | 1.0, 1.3 and 1.9 | **Missed** |
| A median of at most 1.1 times 0.1.0's | 1.25 times | **Missed** |
| Twice the peak with p99 under 1.5 s | 1.6 to 2.0 s | **Missed** |
| Prefill of 0.25 s a query, and 30 KB from relays | Both, once caches are warm. 36 KB at 3,000 hosts, among cheats. | Partly |
| CPU at most 0.8 of 0.2.0's | 0.9 | **Missed** |
| Text at most 0.5 s behind | 0.34 s at p99. 0.42 s at 3,000 hosts, and up to 3.9 s at epoch turns and in faults. | Met when calm |
| Other traffic within 1.15 times 0.2.0's p99, and better than 0.1.0's | Only the crowd is within. Paused chats are also slower than 0.1.0's. | **Missed** |
| A crowd's p99 no worse than 0.1.0's | Level over a whole run. Its first 30 s were not timed apart. | Not shown |
| With relays short of CPU, no more failures than 0.1.0 | [Down to 0.35 of a core](silent-outages.md#relays-short-of-cpu) for 30 relays. At 0.33, half of the queries were refused. | Partly |
| p99 under 3 s in the 10 s after a sixth of the hosts vanish, and then under 1.2 s | [On 96 hosts](silent-outages.md#where-an-outages-time-went), 1.9 to 2.5 s and then 1.2 to 1.4, or 2.5 to 3.5 and then 2.1 to 2.3 among colluders. [Worse on 3,000](#faults). | **Missed** |
| The whole peak, once the first cheats are out: 99.9% right, p99 of 1.0 s, and no minute over 1.5 s | 99.99% and 1.42 s between epoch turns. 99.83% and 5.3 s with them. | **Missed** |
| ... with no promise broken by faults, and p99 back within 30 s of a heal | [Three checks failed](#faults), and p99 was 2.0 s or more | **Missed** |
| ... and audits within 5% of model time and 100 scorings a second | 4.1% and 57, in minutes 14 to 17 | Met when calm |
| ... and flat memory | [Still rising](#memory) after 30 minutes | **Missed** |
| A block every 3 s at 30,000 hosts, while 500 join or a sixth die | One gap of 6.6 s, and 2.0 s | Partly |
| 20,000 queries a second on 30,000 hosts | [65% right](#thirty-thousand-hosts) | **Missed** |

In 0.3.0, random choices loaded hosts unevenly, and a crowded host evicted conversations that 0.2.0 would have moved beforehand. That was the honest tail, and the agents'.
Moving them at random [showed them to too many colluders](races.md#what-lost). A staller cost its patience, and then another host's cold reading.

## One machine

A 32-core AMD EPYC virtual machine ran the three earlier commits and then 0.3.0, three times in turn, on seeds 801 to 803. Six networks ran side by side,
and some process waited for a core about a quarter of the time. Every query was complete and right.

    hearthnet bench --traffic peak --hosts 80 --relays 30 --embedded 1066 --processes 2 --link-delay \
        --set audit_rate=0.025 --warmup 70 --seconds 50 --seed 801

| Honest hosts | Baseline | 0.1.0 | 0.2.0 | 0.3.0 |
|---|---|---|---|---|
| p99 | 2.18, 2.28, 2.09 | 1.15, 1.24, 1.24 | 0.69, 0.65, 0.70 | **1.00, 1.14, 0.98** |
| Median | 0.20, 0.21, 0.22 | 0.16, 0.17, 0.17 | 0.20, 0.19, 0.19 | **0.22, 0.21, 0.21** |
| Overlay CPU, ms a query | 63, 59, 57 | 37, 35, 34 | 57, 53, 52 | 48, 48, 48 |
| Prefill, s a query | | | 0.46, 0.46, 0.45 | 0.33, 0.31, 0.31 |
| Relays' KB a query | | | 39, 39, 39 | 34, 33, 34 |

Figures in bold are worse than 0.2.0's. Costs include the warm-up, in which every conversation uploads its whole history. After it, prefill is 0.19 to 0.22 s, and relays send 27 to 28 KB.

| 15% of hosts cheat (`--cheat KIND=12`) | p99 | Queries that they read, % | Hosts that read a prompt |
|---|---|---|---|
| Liars in 0.2.0: `brag` | 2.89, 3.12, 3.27 | At most 55, 59, 69 | |
| Liars in 0.3.0: `brag` | 1.29, 1.08, 1.41 | 17, 19, 15 | 1.04 to 1.09 |
| `brag+loud`, which is 0.2.0's `brag` | 1.27, 1.11, 1.34 | 14, 14, 14 | 1.07 to 1.11 |
| Stallers in 0.1.0: `picky` | 5.52, 5.39, 5.16 | | |
| Stallers in 0.2.0: `brag+picky` | 3.78, 4.03, 3.66 | At most 64, 60, 58 | |
| Stallers in 0.3.0: `brag+picky+haggle` | 1.87, 1.90, 1.76 | 7, 7, 7 | 1.14 to 1.17 |
| `brag+loud+picky+haggle` | 1.80, 1.55, 2.07 | 7, 6, 6 | 1.12 to 1.16 |
| `betray+brag+loud` | 1.70, 1.54, 1.89 | 11, 8, 9 | 1.13 to 1.16 |

Stallers also have four relays (`-- --byzantine 4`). "At most" counts every prompt that reached a colluder as a separate query, which for 0.3.0's liars gives 20 to 25%.
0.3.0's median is 0.21 to 0.22 s among liars, and 0.24 to 0.28 s among stallers. In its third runs with stallers, the load itself ran 0.2 to 0.4 s late at p99.

At twice the load (`--load 2`, 60 hosts, seeds 610 to 612, at `7e7f439`), p99 was 1.96, 1.63 and 1.90, against 0.2.0's 2.13, 2.02 and 2.30.

## Other traffic

The same kind of machine ran 0.2.0 and `8883afc`, which has 0.3.0's routing, in turn on seeds 701 to 703. `experiments/routing/workloads.py` writes these workloads from the
Mooncake conversation trace, with `--hosts 100 --seconds 150`. No query failed or was wrong.

    hearthnet bench --workload agents.jsonl --hosts 100 --relays 30 --embedded 1333 --processes 3 --link-delay \
        --set audit_rate=0.025 --warmup 90 --seed 701

| Traffic | p99 in 0.1.0 | In 0.2.0 | In 0.3.0 | Median in 0.2.0, and in 0.3.0 |
|---|---|---|---|---|
| Agents whose contexts grow | 7.10 | 1.06, 1.23, 1.19 | **2.44, 2.45, 2.35** | 0.14, **0.17** |
| Long private documents | 5.30 | 3.60, 2.07, 2.26 | **4.60, 3.07, 3.13** | 0.29, 0.20 |
| Chat that pauses for minutes | 0.94 | 0.65, 0.61, 0.62 | **1.19, 1.12, 1.16** | 0.28, 0.17 |
| Unshared prompts of uneven length | 2.10 | 0.95, 0.88, 0.92 | **1.13, 1.09, 1.07** | 0.27, 0.16 |
| A crowd that multiplies the rate | 0.96 | 0.87, 0.93, 0.90 | 0.96, 0.92, 0.88 | 0.24, 0.17 |

Figures in bold are over 1.15 times 0.2.0's. 0.1.0's are from one separate run of 200 s on seed 301, so they compare only roughly.

## The peak on 61 machines

One run of 30 minutes at `c770d0f`, with default settings: 2,000 queries a second, 3,000 hosts and 300 relays, each its own process, and 40,000 embedded gateways.
Links are delayed, 10% of nodes leave each hour, and 15% collude. The machines are virtual AMD EPYCs, whose speeds differ and whose traffic crosses tunnels that use their cores:
36 of 4 cores for relays, 12 of 7 for hosts, and 13 of 8 for gateways. In calm minutes they were 43, 44 and 58% busy, and some process waited for a core 24, 20 and 20% of the time.

    hearthnet devnet --dir net --machines NAMES --machine I --watch run/watch-I --founded NOW --churn 0.1 --link-delay --seed 9401 \
        --relays 300 --hosts 3000 --gateways 13 --place relay=0-35 --place host=36-47 --place gateway=48-60 --byzantine 45 CHEATS
    hearthnet bench --traffic peak --deadline 60 --genesis net/genesis.json --start-at go --records run/load-J --link-delay \
        --hosts 3000 --warmup 60 --seconds 1740 --seed 9402 --embedded 3084 --processes 12 --shard J/13
    hearthnet lab report run --window 60-120 --window 120-180 ...

CHEATS is a `--cheat` for each of `brag=120`, `frame=40`, `swap=30`, `sleeper=30`, `rare=30`, `stall=30`, `brag+stall=30`, `vouch=30`, `lazy=25`, `mute=25`, `picky=20`,
`boast=15`, `junk+quits=15` and `brag+picky=10`. Since 0.3.0, `brag` there is `brag+loud`. A wrong or failed query waits for ever. The journal has [each minute](the-peak-among-colluders.md#each-minute).

| Stretch | Right | Median and p99 |
|---|---|---|
| Minute 1, a ramp | 98.0% | 0.57, endless |
| Minutes 4 to 17, without the epoch turn's | 99.990% | 0.28, 1.42 |
| From minute 4 to the first fault, with both turns | 99.83% | 0.28, 5.3 |
| Minute 2, and 0.1.0's on the same machines and turns | 98.81%, and 99.48% | Endless at p99, and 5.6 |
| Minute 3, and 0.1.0's | 99.92%, and 99.92% | 0.31, 1.81, and 0.32, 5.06 |

0.1.0 ran for three minutes, with `stall`, `picky` and `abort` for the joined kinds that it lacks. In minutes 14 to 17 a query cost 51 ms of CPU (gateway 24, relays 15, host 12) and 36 KB of relays' bytes.

- **The calm tail.** Of the queries that took over 1 s, half first met a busy host, and most of those were then read cold. A fifth met a late host, nearly always with a colluder among those asked.
- **Epoch turns** slow queries for 10 to 30 s. Each process of the load holds 257 gateways, which all take the turn at once, and it ran up to 6 s late at p99.
- **Heavy users are refused when their gateway is short of CPU.** The ten busiest gateways sent 5% of the queries, up to 28 a second on average, and got 79% of the 16,147 `overloaded`. The cause given was a full uplink, though none was limited.
- **Audits** take 19 to 40% of the model's time until minute 12, since a new network's hosts are all newcomers, and its first convictions then raise the alarm.

The run has not been repeated. Its faults on crowded gateways were [reproduced on one machine and reduced](gateways-short-of-cpu.md): late endings, refusals of heavy users, and pauses at
an epoch's turn. A gateway in its own process spends about 7 ms on a turn.

### Faults

| Fault | During it | After the heal |
|---|---|---|
| A machine with 8 relays is destroyed | 99.98% right, and p99 2.3 s, in the next minute | |
| A site with 500 hosts, 32 relays and 8% of the users is cut off for 40 s | Other users: 99.0% right | 97.7% right from 30 to 60 s, as the gateways' machines were 88% busy |
| 96 relays lose power for 30 s. They hold 36 honest seats of 151. | No block for 40 s, and every query is refused once leases lapse | 91% right from 10 to 20 s, and 99.3% to 30 s. Then 99.99%, with p99 2.0 s. |
| A sixth of the hosts and 24 relays vanish for 150 s | 98.1% right in the first 10 s, and then 99.1%, with p99 7.2 s. Without the ten busiest gateways, 99.98% with p99 4.0 and then 2.6 s. | An epoch turned just before |

Of 3,557,035 queries none ended twice, and every wrong answer was a cheat's. Verdicts had one order, bans held, and no honest host was punished. 110 of the 111 hosts that swapped models were caught.
**Three checks failed.** Two queries ended 0.5 and 1.9 s past their deadline, after the power cut. Some queries were still refused 15 s after the site's heal and the power's. And over 0.1% failed outside the serious faults, mostly those of heavy users.

### Tools

The same network, straight afterwards, with new gateways and `--tools 0.1 --seconds 100 --seed 9403`. Its caches still held the last run's prompts, and hit 0.70 as often as an infinite one, against 0.88 before.

| | Right | Median and p99 | Jurors who read it | Read by colluders |
|---|---|---|---|---|
| Tool calls, which are held for their jurors | 99.93% | 2.4, 15.5 | 4.2 | 37% |
| The other queries | 99.80% | 0.53, 4.4 | 0.03 | 15% |

Audits took 26% of the model's time, at 840 scorings a second. None of 28,461 held answers was wrong.

### Memory

| Mean resident MB, in minute | 3 | 10 | 17 | 30 |
|---|---|---|---|---|
| A relay's two processes | 152 | 162 | 165 | 168 |
| A host | 73.5 | 75.5 | 77.1 | 79.8 |
| An embedded gateway's part of its process | 2.6 | 3.4 | 4.1 | 4.8 |

None was flat yet. Relays took 10 MB around the first epoch turn. [What grows](what-grows.md) has the causes that are known.
In a small network's 97 minutes, hosts levelled off after 25 minutes and gateways after an hour. A relay still gained 0.8 MB an hour.
At twenty times the pace of blocks, [its ledger process levelled off](bugs/relay-memory.md) after 6,000 blocks. In 0.4.0 its forwarder gains 0.13 MB in the next 4,000, as a cache fills.

## Thirty thousand hosts

These are other commits than the peak's, with one run each. Hosts share a process, and those of a process share one follower of the ledger.

**Idle, at `eda8440`.** 500 honest relays have 160 cores, and the hosts 96, with 50 in a process.

    hearthnet devnet --dir net --machines NAMES --machine I --founded NOW --link-delay --seed 9303 \
        --relays 500 --hosts 30000 --gateways 0 --place relay=0-39 --place host=40-51 --per-process host=50

| Event | Done within | Longest gap between blocks |
|---|---|---|
| All hosts start | 140 s | 2.7 s |
| 500 newcomers join within 5 s, and are verified | 55 s | **6.6 s** once, and otherwise 2.7 s |
| A sixth of the hosts freeze, and are withdrawn | 56 s | 2.0 s |

**Under 20,000 queries a second, at `bb58e51`, it failed.** 168 machines of 8 cores had ten times the peak's hosts and cheats, and an epoch turn. It was scaled down to 1,000 relays, 13,440 gateways, a quarter of the frames, and two minutes.

    hearthnet devnet --dir net --machines NAMES --machine I --watch run/watch-I --founded TIME --churn 0.1 --link-delay --seed 9301 \
        --relays 1000 --hosts 30000 --gateways 56 --place relay=0-63 --place host=64-111 --place gateway=112-167 \
        --per-process host=25 --set tick_seconds=0.8 --byzantine 150 CHEATS
    hearthnet bench --traffic peak --deadline 60 --genesis net/genesis.json --start-at go --records run/load-J --link-delay \
        --hosts 30000 --warmup 60 --seconds 55 --seed 9302 --embedded 240 --processes 12 --shard J/56

Of 1,974,200 queries 65% were right, and 30% were refused for want of a fresh block. From about 10,000 queries a second blocks slowed, to as much as 24 s, and soon many of the relays' links timed out.
The relays' machines seem to have [filled their tunnels](thirty-thousand-hosts.md#twenty-thousand-queries-a-second). Verdicts had one order, no honest host was punished, and one query ended 0.7 s late.

So it is not shown that the committee's work stays level at that traffic. At the peak a seat's ledger took 1.4 to 1.9% of a core in calm minutes, whether jurors scored 200 answers a second or 55. Among 30,000 idle hosts it took 0.9%.

## What greedy colluders read

Before sharing by lot made more prompts miss, real processes (`hearthnet bench --cheat greedy=N`, with a claim of high or
median speed, on three seeds) gave colluders 13 to 24% of queries among 60 hosts, with 4 of 30 relays lying. Among 40
hosts at three times the peak's load, at `7e7f439`, they gave 36 to 40%, because honest hosts can't carry that load and
whoever has more hardware serves the rest.

Of [0.4.0's table](bugs/colluders-read-more-than-their-share.md#measured-again-for-070), only the two rows of those who just decline
nothing were measured again after [spares went by lot](bugs/a_flash_crowd_piles_up.md).

## On the way to 0.5.0

All of these came before [the fixes to ageing](large-runs.md#the-second-try).

### The main job

    hearthnet bench --traffic peak --hosts 80 --relays 30 --embedded 1066 --processes 2 --link-delay \
        --set audit_rate=0.025 --warmup 70 --seconds 50 --age 7200 --seed 5301

Liars add `--cheat brag=12`. Stallers add `--cheat brag+picky+haggle=12 -- --byzantine 4`, so four relays collude too.
0.4.0 has neither `--age` nor `peak-ram`, and age hardly helps it. `--age` is [shown](ageing-a-benchmark.md) to give the hits that waiting gives, but not its times.

**On an aged network the median and p99 fall by about half. A new network is no faster, and can be slower. The overlay takes about 30% more CPU.**
The targets for p99 are missed among honest hosts (1.0 s) and with main memory (0.8 s) in two runs of three, and among liars (1.2 s) in all.

0.4.0 (`12d39c3e`) and `900bafe7` ran in turn, on seeds 5301 to 5303. Three networks ran side by side.
Each network had about 2,700 queries, and all were complete and right.

| Hosts | Figure | 0.4.0 | `900bafe7`, aged |
|---|---|---|---|
| Honest | Median | 0.48, 0.41, 0.47 | 0.23, 0.23, 0.23 |
| | p99 | 2.44, 2.22, 2.28 | 1.05, 1.01, 0.95 |
| | Cache hits, % | 51, 51, 47 | 84, 85, 86 |
| | Prefill, s a query | 0.60, 0.62, 0.62 | 0.24, 0.26, 0.24 |
| | Hosts that read a prompt | 1.33, 1.30, 1.36 | 1.07, 1.08, 1.05 |
| | Relays' KB a query | 39, 38, 40 | 37, 37, 37 |
| | Overlay CPU, ms a query | 65, 52, 51 | 69, 69, 65 |
| 15% liars | Median | 0.48, 0.43, 0.46 | 0.23, 0.23, 0.23 |
| | p99 | 3.11, 2.77, 2.71 | 1.49, 1.43, 1.41 |
| | Upper bound on queries that colluders read, % | 28, 30, 24 | 19, 16, 20 |
| 15% stallers | Median | 0.63, 0.58, 0.57 | 0.27, 0.28, 0.30 |
| | p99 | 3.60, 2.95, 3.14 | 1.75, 1.66, 2.03 |
| | Upper bound on queries that colluders read, % | 41, 44, 36 | 22, 32, 34 |

Other tenants disturbed the first run of each: the machine's cores waited 729 and 157 s in all, against under 4 s in the rest.

Honest hosts on a new network, and on an aged one with `--profile peak-ram`, ran in the same way at the earlier `d9013611`, on seeds 5201 to 5203. 0.4.0 lacks that profile too.

| Network | Figure | 0.4.0 | `d9013611` |
|---|---|---|---|
| New | Median | 0.43, 0.49, 0.48 | 0.51, 0.53, 0.45 |
| | p99 | 2.45, 3.21, 2.57 | **2.68, 4.17**, 2.49 |
| | Cache hits, % | 55, 47, 50 | 56, 47, 57 |
| | Relays' KB a query | 38, 40, 41 | 63, 63, 55 |
| Aged, with main memory | Median | 0.44, 0.54, 0.47 | 0.27, 0.22, 0.22 |
| | p99 | 2.21, 3.28, 2.52 | 0.92, 0.77, 0.84 |
| | Cache hits, % | 54, 45, 50 | 92, 91, 91 |

Other tenants disturbed these runs. The machine's cores waited 494 s in all in the first of `d9013611`, and 34 to 143 s in the others.

Routing has changed since those commits. Its [comparison with 0.4.0](evening-the-slots.md#on-real-processes) was too disturbed to use.
By itself, with four aged networks side by side, `d5e1fc4b` had an honest p99 of 1.03, 0.77 and 0.95 on seeds 6801 to 6803, and 1.62 among stallers on the last. No query failed or was wrong.

### Tool calls

**These are single runs, with four networks side by side,** of `d5e1fc4b` on seed 6701. They add `--profile peak-ram --processes 4` to the command above. No query was refused or wrong.
Without that profile, 0.4.0 refused 5 to 9% of all queries at `--tools 0.2`, and its calls took 9 to 10 s at the median (seeds 6501 to 6503).

| Median and p99 | A call's added time | From its last token's arrival to its release | Other queries |
|---|---|---|---|
| No tools | | | 0.21, 1.00 |
| `--tools 0.2` | 1.11, 5.92 | 0.34, 4.46 | 0.24, 0.97 |
| ... and `--cheat honest+mute=12`, which silences 15% of jurors | 1.64, 9.85 | 0.76, **9.03** | 0.34, 1.48 |
| `--traffic peak-agents --tools 0.5` | 1.08, 3.31 | 0.31, **2.60** | 0.28, 1.44 |

Silent jurors make p99 just over twice as long, which is the limit. The last row misses its target of 2.5 s, and gave 3.57 s on an earlier commit and another seed. Without main memory, or with 13% of plain answers held, p99 is [over 30 s in simulation](what-jurors-keep.md).

### One heavy gateway

**A gateway carries 100 queries a second with no refusals, and misses its target of 9 ms of CPU for each.** These are the ranges of three alternating runs of
`experiments/heavy.py`, each through three APIs. [Later changes](where-a-querys-cpu-went.md) save the gateway about 7%,
and [gathered frames](gathering-frames.md) a further 5 to 8%, or 11 to 22% at the lower rate.

| CPU, ms a query | 0.4.0 | `bd97aa57` |
|---|---|---|
| Gateway, at 100 a second of 500 tokens | 9.3 to 10.6 | **10.0 to 11.2** |
| Relays, at that load | 3.9 to 4.1 | **8.2 to 8.6** |
| Gateway, at 10 a second of 6,000 tokens | 13.4 to 16.6 | **20.8 to 22.1** |
