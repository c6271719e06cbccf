# The large runs failed, and 0.4.0 fails checks from 480 hosts on one machine

Status: partly fixed

Known as K23, from our own runs. It has no script. [Performance](../../docs/performance.md) has the commands and figures.

**The 30-minute peak,** on 3,000 hosts at `c770d0f`, failed three checks. Two of 3,557,035 queries ended 0.5 and 1.9 s past
their deadline. Some were still refused 15 s after a heal. And over 0.1% failed outside the serious faults, mostly those of
heavy users. Its faults on crowded gateways were [reproduced on one machine and reduced](../gateways-short-of-cpu.md).

**Ten times the peak,** at `bb58e51`, collapsed. Of 1,974,200 queries 65% were right, and 30% were refused for want of a
fresh block. The relays' machines seem to have
[filled their tunnels](../thirty-thousand-hosts.md#twenty-thousand-queries-a-second).
[Relays that are short of CPU](starved_relays_starve_their_ledger.md) still let their ledger halt on one machine.

0.4.0 ran neither. [0.5.0's peak](../large-runs.md#the-peak) failed one check, by returning 0.2 s late from a power cut. It has not run at ten times that size.

## Four hundred hosts on one machine

One machine of 32 cores ran 0.3.0 (`46d3afd`) and 0.4.0 (`8699787`) in turn, on three seeds: 400 hosts, 40 relays and 5,328
gateways at the peak's load for each host. Colluders were 60 hosts of 14 kinds and 6 relays. Epochs were 75 s, so that 160 s of
load crossed two turns, and churn was three times the peak's. No run was left out.

    mkdir run
    hearthnet bench --traffic peak --deadline 60 --hosts 400 --relays 40 --gateways 0 --embedded 5328 --processes 24 --link-delay \
        --churn 0.3 --set epoch_seconds=75 --warmup 50 --seconds 110 --seed 2301 --records run/load CHEATS \
        -- --seed 2301 --byzantine 6 --watch "$PWD/run/watch"
    hearthnet lab report run

CHEATS is a `--cheat` for each of `brag=14`, `frame=5`, `swap=4`, `sleeper=4`, `rare=4`, `stall=4`, `brag+stall=4`, `vouch=4`, `brag+picky+haggle=4`, `lazy=3`, `mute=3`, `picky=3`, `boast=2` and `junk+quits=2`.

| Figure | 0.3.0 | `8699787` |
|---|---|---|
| Complete and right, % of about 39,000 | 99.51, 99.45, 99.43 | 99.44, 99.45, 99.46 |
| Wrong, all from cheats | 123, 143, 166 | 147, 155, 142 |
| Failed as `answer_disproved`, all through cheats | 67, 70, 63 | 71, 59, 70 |
| Refused or failed otherwise | 3, 0, 1 | 2, 0, 2 |
| Past their deadline | 0, 0, 0 | 0, 0, 0 |
| Banned by the end, of the hosts that completed wrong answers | 14 of 14, 13 of 13, 12 of 13 | 11 of 12, 10 of 12, 11 of 13 |
| Median, with wrong answers timed like right ones | 0.25, 0.25, 0.26 | 0.66, 0.66, 0.71 |
| p99, likewise | 1.40, 1.48, 1.58 | 4.07, 3.56, 4.14 |
| Cache hits, % | 78, 79, 78 | 46, 47, 46 |
| Queries that colluders read, % | 12, 12, 13 | 17, 16, 15 |
| Overlay CPU, ms a query | 47, 46, 48 | 62, 58, 65 |
| The machine's cores busy, % | 39, 38, 41 | 50, 48, 55 |

The first six rows include the warm-up. Some process waited for a core 20 to 26% of the time.

**No check failed in any of the six runs,** so there was no broken promise to fix. Of 0.4.0's 117,958 queries none was late or
ended twice, and every wrong answer was a cheat's. Verdicts had one order, bans held, and no honest host was punished.
The oldest head on which a gateway sent was 19.0 s old, in both releases.

**What was worse in 0.4.0.**

- The median was 2.6 times 0.3.0's, and p99 2.7 times. That is near the cost on 80 hosts, and cache hits fell as far.
  It is not the turns': every full 10 s after the warm-up had a p99 of 3.2 to 5.0 s.
- Colluders read 16% of the queries, against 12%.
- 32 of the 37 hosts that completed a wrong answer were banned by the end, against 39 of 40. None outlasted the odds that
  `cheats_are_caught` allows. We did not keep which kinds were left.

**Four queries were refused with no outage.** 0.3.0 also lost four, three of them in mid-answer. That is 1 in 29,000, where 1 in 1,000 is allowed.
Three were `no_relays`, after 8 to 10 s, and were sent in their run's first 20 s. One was `no_verified_host`. Our guess was
[a new gateway whose three entries all collude](silent_entries_cut_a_gateway_off.md), which about 11 of the 5,328 have. Simulations
with 40 relays, 6 of them colluding, did not bear it out:

| Gateways' entries | Hosts | Queries | Refused |
|---|---|---|---|
| As they fall | 40, honest | 9,062 | 0 |
| One or two of the first three collude | 40, honest | 1,872 | 0 |
| All three collude | 40, honest | 936 | 1, as `no_verified_host`, after lost paths had spent its budget for retries |
| One, two or all three collude | 60, of which 9 lie or stall, with the peak's traffic | 5,694 | 0 |

So colluding entries can cause such a refusal, but too seldom to explain four. Their cause is not known.

One run of 0.4.0 also printed that a task which was dialling had been destroyed. The load's embedded gateways are never
closed, so we take it for a dial that began as its process ended. It was not followed.

**What these runs don't show.**

- They had no partition, power cut or heal. Two of the peak's three failed checks came after those, and `service_returns` was not tried.
- Nor were `outages_refuse`, `silent_when_stale`, `held_answers`, `honest_committee` and the two checks of privacy.
- The committee had at most 40 seats, not 151, and no traffic left loopback.
- We sized them from earlier costs, and guessed low. The cores were half busy, and 61% at most, so the machine may carry
  more. Some process already waited for a core a quarter of the time, as in the peak's run.

## An outage on 480 to 640 hosts

To find the most that the machine carries, we grew the network, with relays, gateways, cheats and load in proportion. We paused half of the relays for 35 s at 55 s,
and killed 5% of the hosts at 130 s. [Performance](../earlier-figures.md#an-outage-among-480-hosts) has the method.
Each size ran once, on seeds 2311 to 2313. Each cell has 0.3.0 and then `d63faac`.

| | 480 hosts | 560 hosts | 640 hosts |
|---|---|---|---|
| Queries | 48,661 | 57,350 | 64,753 |
| Checks that failed | None; `service_returns` | None; that and `completions` | None; those and `within_deadline` |
| Served again after the pause, s, where 15 are allowed | 11.4; **16.0** | 12.0; **17.5** | 11.6; **29.2** |
| Failed in calm, where 0.1% may | 2 of 27,568; 19 of 26,581 | 3 of 32,310; **147 of 30,272** | 1 of 36,528; **635 of 30,935** |
| Past their deadline | 0; 0 | 0; 0 | 0; **7, by up to 6.0 s** |
| Median added time, s | 0.54; 2.15 | 0.58; 3.48 | 0.60; 18.6 |
| Cores busy, mean (most), % | 56 (81); 73 (95) | 72 (90); 83 (97) | 75 (95); 89 (99) |
| Time that some process waited for a core, % | 29; 38 | 40; 51 | 46; 56 |
| The load generator's lag at p99, s | 0.47; 0.58 | 0.74; 0.81 | 0.85; 5.8 |

Of the failures in calm, 140 of the 147 and all 635 were `overloaded`. The load's processes hold the gateways, so on 640 hosts those stood nearly 6 s behind.
No check of answers, verdicts, bans or refusals in the outage failed in any of the six runs. On 560 hosts the load printed "Event loop is closed" as it ended, which was not followed.

Two bugs came of it: [one dead seat delayed the return](one-dead-seat-delays-a-return.md), and [a starved node blamed its relays' release](a-starved-dialler-blames-the-release.md).

## 480 hosts again, after those fixes

We ran `5162803` on three seeds. It has both fixes, and a gateway that [reacts sooner to a lack of CPU](starved_gateway_ends_late.md).
**The return was still late, and more failed in calm than before.** The sizes of 560 and 640 were not run again.

| | 0.3.0, seed 2311 | 0.3.0, seed 2312 | `5162803`, seed 2311 | `5162803`, seed 2312 |
|---|---|---|---|---|
| Queries | 48,661 | 49,137 | 48,661 | 49,137 |
| Checks that failed | None | None | `service_returns`, `completions` | The same |
| Served again after the pause, s | 8.0 | 11.0 | **15.1** | **17.6** |
| Failed in calm | 1 of 27,564 | 0 of 27,622 | **49 of 26,626** | **190 of 26,184** |
| Of those, `overloaded` | 0 | 0 | 48 | 180 |
| Failed after the kill, all `overloaded` | 0 of 2,575 | 0 of 2,558 | 0 of 3,377 | **70 of 3,814** |
| Refused as `no_committee_majority`, in the whole run | 7,786 | 8,831 | 10,904 | 12,507 |
| Ended as `deadline_exceeded`, and none late | 0 | 0 | 0 | 4 |
| Wrong, and `answer_disproved` | 172, 52 | 289, 90 | 268, 96 | 282, 103 |
| Median added time, s | 0.49 | 0.52 | 2.27 | 3.39 |
| p99 to the first text in calm, s | 3.4 | 3.2 | 8.7 | 12.9 |
| Cores busy, mean (most), % | 58 (92) | 56 (88) | 76 (93) | 77 (93) |
| Time that some process waited for a core, % | 31 | 30 | 38 | 44 |
| The load generator's lag at p99, s | 0.51 | 0.48 | 0.88 | 1.16 |
| CPU of the whole run, s | 4,025 | 3,818 | 4,482 | 4,745 |
| The cores' wait for other tenants, s | 55 | 15 | 22 | 74 |

**Seed 2313 gave no figures in either release.** `lab report` stopped, since a fault named a node that was not in its records. They know a host that churn brought in only if it
was seen in a query or a verdict, so we guess that we killed one that was not. That is [fixed](a-fault-on-a-newcomer-stopped-the-report.md). The records were not kept. Those runs took 3,943 and 4,732 s of CPU.

**What we knew of the cause.** On seed 2311 the return went from 16.0 to 15.1 s, where the simulation had promised a gain of nearly 5. But 0.3.0's went from 11.4 to 8.0 with no change at all, so
single runs can't show what the fix gained. The same seed's failures in calm went from 19 to 49, which may be noise too, or the gateway's change. We traced neither.
0.4.0 used a fifth more CPU, and each of the load's processes holds about 267 gateways, so a lack of CPU is our first guess. It may not be all: 0.3.0 passed on 640 hosts with its cores as busy.

Two of 0.4.0's three loads printed as they ended that a dialling task had been destroyed, and one of 0.3.0's that its loop was closed.

## The trace

We ran 480 hosts six more times, noting each seat's steps and each failed query's. The runs took turns, before and after [one fix](a-pause-looked-like-slow-links.md), on seeds 2311 to 2313.
Both sides are `9dcb4e1d` with the fix to the report. Times are seconds from the relays' return. **All six still failed both checks,** and no other.

| | Before | After |
|---|---|---|
| The median waking seat calls the roll | 1.3, 3.4, 1.4 | 2.4, 3.2, 2.4 |
| It may vote | 4.2, 8.4, 6.6 | 7.2, 8.2, 7.5 |
| The first new block's date | 12.0, 12.5, 11.4 | 9.1, 12.1, 8.4 |
| The next, with the jurors' answers | 14.0, 14.6, 13.8 | 11.1, 12.6, 10.4 |
| First texts come by the hundred from | 18, 20, 18 | 16, 16, 14 |
| Served again, as the check counts, where 15 are allowed | **17.2, 18.6, 17.3** | **15.7, 16.4, 16.1** |
| Failed in calm, of about 26,000 | **136, 54, 96** | **14, 140, 54** |
| Failed after the kill, of about 4,000 | **60, 44, 9** | **22, 42, 49** |
| The cores' wait for other tenants, s | 354, 121, 84 | 57, 25, 32 |

The last row favours the fix, so not all of its gain may be its own. It did nothing for the failures in calm.

**The return.** Most of the difference from 0.3.0 is the [wait for word of a recovery](one-dead-seat-delays-a-return.md): 5 s from the roll call, which a crowded machine begins up to 3.4 s late.
With no lack of CPU, 30 simulated pauses of 24 of 48 relays, with 7 colluding and one dead, took 7.9 to 12.3 s to serve again, and 2.4 to 6.4 in 0.3.0. With 20 relays, 60 took 7.6 to 14.1, and 2.3 to 9.2.
So little slack is left. The sample of 256 jurors is not the cause: enough had answered by the next block in every run, and gateways need that block for their leases anyway.
The last 3 to 5 s pass at the gateways, which all catch up at once. The check takes the load's gateways for one, so any refusal of a query sent just before the 15 s fails it, also an `overloaded` one.

**The attempt that failed.** We counted the 5 s from waking, and not from the roll call. That passes the test below. But seats that were held up for 3 s then asked for only 2 s,
and in a simulation they kept a second ledger beside a recovery whose survivors they would have reached 3.5 s after the hold-up. Today's rule did not. Promise 3 outranks the 15 s, so the wait stays.

**The refusals.** Of the 660 `overloaded` outside the outage and its 15 s, 488 were `processor_full` and 172 `relays_full`. None was for want of hosts or jurors.
The queue's rule for an overload refused 570: it sheds what has waited 5 s in a growing queue. The other 90 had waited for half of their time.
Of those after the outage, 84% fell on two gateways in each run, and the median refused query's gateway had 56 to 94 open. So these are heavy users, whose gateways share a process with 266 others on a crowded machine.
We found no wrong rule there, and did not look for one in the 172. The [early endings](starved_gateway_ends_late.md) are not the cause, since they give `deadline_exceeded`.
We take it that 0.3.0 escaped by using less CPU, but did not trace it.

**Seed 711009** of `hearthnet lab run random` is another matter. Sixteen of 27 hosts are killed under a heavy load, and one gateway goes on shedding as `hosts_full` for 25 s after they return.
Bisection ends at `f352de95`, where 8.9 s become 15.4. But that seems to be chance: on eight other seeds of the same scenario, its parent took 2.0 to 14.9 s, and it took 2.0 to 12.8.

## 480 hosts at `ed80740`

We ran the same seeds once more beside 0.3.0, with the same traces. [Performance](../earlier-figures.md#an-outage-among-480-hosts) has the figures.
**`service_returns` failed in all three runs, and `completions` in two.** No other check failed, and none in the two runs of 0.3.0 that gave a report.

The median waking seat called the roll 4.0, 2.3 and 0.7 s after the relays' return, and voted 5 s later. Every `overloaded` was `processor_full`.
Of the failures in calm, 6, 8 and 0 were `no_committee_majority`. Over the whole runs 8, 11 and 0 queries ended as `deadline_exceeded`, none of them late.
The cores waited 69, 43 and 25 s for other tenants, and 132, 11 and 150 s in 0.3.0's runs. The sizes of 560 and 640 were not run again.

[A later run](../large-runs.md#the-outage-among-480-hosts), with the ledger's lane, failed too, for want of CPU.

## Tests

`tests/ledger/test_waking.py::test_seats_that_are_slow_to_get_over_a_pause_leave_gateways_5_s_of_the_15` showed the late return, and passes since [the blocks after a halt are quick](../after-a-halt.md).
None can show the refusals. Simulated work costs no CPU, and where a test adds a cost, to refuse is right: `test_a_gateway_whose_processor_is_full_refuses_soon_and_says_why`.
Seed 711009 has none, since it would pass or fail with unrelated changes. The runs on 61 and 168 machines have none either.
