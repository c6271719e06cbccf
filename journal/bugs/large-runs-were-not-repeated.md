# The large runs failed, and only 400 hosts were run again

Status: partly fixed

Known as K23, from our own runs. It has no script. [Performance](../../docs/performance.md) has the commands and figures.

**The 30-minute peak,** on 3,000 hosts at `c770d0f`, failed three checks. Two of 3,557,035 queries ended 0.5 and 1.9 s past
their deadline. Some were still refused 15 s after a heal. And over 0.1% failed outside the serious faults, mostly those of
heavy users. Its faults on crowded gateways were [reproduced on one machine and reduced](../gateways-short-of-cpu.md).

**Ten times the peak,** at `bb58e51`, collapsed. Of 1,974,200 queries 65% were right, and 30% were refused for want of a
fresh block. The relays' machines seem to have
[filled their tunnels](../thirty-thousand-hosts.md#twenty-thousand-queries-a-second).
[Relays that are short of CPU](starved_relays_starve_their_ledger.md) still let their ledger halt on one machine.

Neither has been run since, so nothing shows that 0.4.0 passes either, or that it does no worse.

## Four hundred hosts on one machine

One machine of 32 cores ran 0.3.0 (`46d3afd`) and 0.4.0 (`8699787`) in turn, on three seeds: 400 hosts, 40 relays and 5,328
gateways at the peak's load for each host. Colluders were 60 hosts of 14 kinds and 6 relays. Epochs were 75 s, so that 160 s of
load crossed two turns, and churn was three times the peak's. [Performance](../../docs/performance.md#four-hundred-hosts-among-colluders)
has the command and each run's figures. No run was left out.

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

**Test.** None. The failed runs took 61 and 168 machines, and these take a whole one.
