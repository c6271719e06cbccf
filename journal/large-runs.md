# The large runs, and the questions for many machines

`experiments/large/run.py` plays the scenarios beside it. Each figure here is of one run. Those before [the first try](#the-first-try) are of the code of `dfc85ef8` on an earlier base: before gateways checked fewer frames under load, before conversations
kept a circle of readers, and before followers applied heads as they arrive. The machine was a 32-core AMD EPYC virtual one, and the seed 2311.

## A large network didn't start

The lab kept a large network's hosts back until the ledger had listed its relays. Since [witnesses](../docs/ledger.md), the first block waits for two fifths of the hosts. Hosts now start regardless, over a minute.

That showed the next fault. A waiting seat asked up to 512 hosts twice a second, whether or not they had answered: 150,000 signed answers a second among 151 seats (computed). A real relay could bear its part, and seven
cores with 160 relays could not. A seat now names the hosts that it has heard, and a relay repeats a question only once its host has attended again. A lost answer is thus sought after about 4 s, not 0.5.

With only the first of those changes, seven cores still made no headway: 50 hosts in a process got the share of CPU of one idle relay. With both, 3,000 hosts and 300 relays were ready in 113 s on 32 cores. We did not measure what each gives alone.

## The turn

3,000 hosts, 300 relays, 151 seats and 96 gateways in their own processes carried 200 queries a second, through two turns. That took 39 GB, and three quarters of the cores.

| | Right | Median | p99 |
|---|---|---|---|
| Calm | 36,442 of 36,442 | 0.33 | 2.11 |
| From 5 s before a turn to 25 s after | 12,013 of 12,013 | 0.40 | 2.24 |

So p99 is 6% over calm, where 10% is allowed. The network was new, and p99 went from 1.7 to 2.5 s between stretches of 10 s, so a smaller effect would not show. The longest gap between blocks was 3.6 s.

**One check failed:** two nodes' `/status` named different committees at one height. Verdicts had one order. By the code, a lazy gateway read its committee, then applied a waiting hand-over as it was asked for its lease,
and then read its height. Followers no longer apply anything when they are read. The records were not kept, so that cause is not confirmed.

## The outage among 480 hosts

**It still fails,** in `service_returns` (17.6 s), `completions` (2.2% in calm, nearly all `overloaded`) and `within_deadline` (2.7 s late in one case).

The ledger is no longer the delay: it was without a block for 39 s around a pause of 35. The machine is full. A query took 87 ms of CPU (gateway 40, relays 27, host 20), which is 28 of the 32 cores at 320 a second.
The load's processes, with 267 gateways each, ran 3.2 s late at p99, and the median was 3.4 s before any fault. Other tenants held the cores up for 185 s.

In a smaller run, a quarter of such a process's time went into checking the same certificates. So `outage-apart` gives the busiest users their own processes, and lets the other gateways share those checks. It has not been run.

## The questions

One machine is full at a sixth of the peak, and has no packet limits.

1. **`peak`.** On an aged network with churn and mixed colluders, are 99.9% of queries right with a p99 of at most 2.1 s, for 15 minutes with a turn? When a machine is destroyed, a site is cut off, and a third of the relays lose power,
   does every promise hold, and is p99 back within 30 s?
2. **`tenfold`,** only if that holds. Do 20,000 queries a second on 30,000 hosts keep every promise, with a p99 within 1.5 times the peak's?

| Computed | Relays' cores | Hosts' | Gateways' | Minutes | Core-hours |
|---|---|---|---|---|---|
| `miniature`, to try the steps | 9 | 5 | 4 | 12 | 4 |
| `peak` | 192 | 96 | 128 | 34 | 236 |
| `tenfold` | 600 | 448 | 640 | 23 | 647 |

At the outage's cost for a query, the peak needs 174 of its 416 cores. **Ten times it would need all of its 1,688,** and fits only if a quarter of the frames and far fewer gateways save about half. The peak's run will show whether to try.
Each further minute of it costs 28 core-hours. Its start is untried: 12,000 hosts now join at the first block, and [fewer have swamped the hosts' machines](thirty-thousand-hosts.md#every-host-applies-every-join).

`miniature` passed every check on 16 network namespaces of one machine, with all three faults. Service was back 8.5 s after the power. There a power cut is only SIGKILL, and loses no writes.

Ageing took turns among the load's processes, 3 s each, so a round would have lasted ten minutes among 192. A round now lasts at most 30 s. How many slots that gives a text at full size is not measured.

## The first try

On real machines `miniature` again passed every check, and service was back 11.5 s after the power. `peak` then ran at `39dfa0c6` on 76 machines. The network was ready in 73 s, and ageing never ended:
[looking for their slots](finding-ones-slots.md) took all of the hosts' CPU. We gave the machines back after ten minutes and 68 core-hours.

**The next question** is what else breaks at this size, under load and under the three faults. One machine can't carry an aged bulletin and 3,000 hosts at once. So the second try is `peak` with ten minutes of load, not eighteen.

## The second try

Hosts now kept up, but ageing went wrong among 192 shards. After three minutes it had handed out 27,000 slots, where two hours of traffic earn about 11,000, and was a quarter done. We stopped after 49 core-hours. There were four causes, all in the lab:

- A gateway in its own process can't be asked whether it drew the lot, so the busiest users replayed one prompt for every text that they had ever used. Embedded gateways now replay everyone's past.
- A shard decided to send a prompt, and then waited up to a minute for its turn, while others listed the text. It now looks again.
- Each shard that had seen a text sent at least one prompt a round. It now rounds its share by lot.
- Prompts with a long private part all counted as texts of their own, and each widened its system prompt. That part is now cut short.

Among 40 hosts, `--age 1900` now gives the commonest texts 12, 6 and 4 slots. A network that had really run so long had 14, 9 and 3. The third try asks the second's question.

## The third try

At `1cbce7f0`, on seed 7404, for 164 core-hours. Ageing took three minutes and listed 4,504 texts with 20,185 slots, where the rules give about 19,700.
We then gave the load a start that had passed, and had to restart the gateways. So the records lack the past, which flatters the added times, and `verdicts_survive` objects to a restart that no fault names.

| Seconds | Machines' CPU, median %: gateways, hosts, relays | What users got |
|---|---|---|
| 140 to 280, calm | 62, 57, 44 | On 14 of the 16 gateway machines, a median of 0.31 s and a p99 of 1.6 to 1.8. On the other two, 10 and 18 s |
| 340 to 420, the site is cut off and healed | 95, 87, 56 | Medians of 1 to 10 s. The load itself ran up to 25 s late |
| 510 to 550, after the power cut and at a turn | 94, 91, 59 | The same. Service was back after 16.2 s |

**The test bed was the bottleneck.** It had 312 gateways and 31 hosts for each core. Cutting off 500 hosts makes 7,500 changes to the roster, most of them the ledger's own calls and their answers.
That is some tens of milliseconds for a user's machine, and most of a minute when 312 of them share a core. In calm, one of the two bad machines had a process waiting three quarters of the time at 55% CPU, so other tenants probably held its cores.
The other had the busiest user, whose load process fell up to 6 s behind. `within_deadline`, `service_returns` and `completions` failed.

A profile found one waste in the product. After each block a follower listed the founding relays, which it needs only if the roster has none. That was 8% of an embedded gateway's CPU.

**The next question** is the first again, with 125 gateways and 16 hosts to a core, which takes 728 cores.

**`tenfold` can't be run.** In calm the peak kept 220 cores busy, with the machines' tunnels. Ten times that is more than the 2,048 that we can have, before any room for faults, and each minute would cost 37 core-hours of the 390 that will be left.

## The peak

At `f977e748`, on seed 7405 and 118 machines: one run of 18 minutes and 2,119,241 queries. It cost 349 core-hours, 40 of them because we gave the machines back three minutes late.
[The figures](earlier-figures.md#050-on-118-machines) are with the earlier ones. In calm the median machine of gateways was 27% busy, of hosts 31% and of relays 42%, and the load was 0.1 s late at p99 over the whole run.

**So the third try's collapse was the test bed's.** The same cut now cost users outside the site no query. The 1,000 users with gateways in their own processes had a p99 of 1.80 s in calm, and all users 1.86, so sharing a process no longer sways the result.

**What missed.**

- **Service returned 15.2 s after the power, where 15 are allowed.** That is counted from the command that starts the relays. On the one machine whose logs we read they had opened their stores after 8 s,
  and the first block came after 11. We didn't run again for a better figure.
- **p99 was 3.2 s for 80 s after the second turn,** which came 40 s after the site's heal. Prefill doubled and hits fell from 82% to 73%, with no shortage of CPU. Two things happen at that turn.
  A text's slots are dealt anew, for good, two epochs after it is listed, and ageing lists two hours' texts in one epoch. So all of them moved at once, where a real network would move those of ten minutes.
  And about 60 hosts were verified at once, and as many suspended within 80 s: stallers, we take it, whose suspensions had ended. We take the first for the main cause, since only it explains the prefill, but didn't separate them. The first turn had neither, and its p99 was 1.84 s.
- **The goal of 1.0 s.** Hits are 82% against an ideal 94%. In the third try a quarter of the 6,000 prefixes were still unlisted after two hours, since each needs three gateways that drew the lot.
  Stallers and liars are in this run too. We didn't attribute its tail.

**Not tried:** tool calls, the two checks of privacy, and `outages_refuse`, since the power cut was listed only as one that may stop service. It did stop it: from 20 s after the cut until the relays returned, every query that was sent was refused, but for a few that waited for the return.

## Seats on capped uplinks

**The question.** Blocks [in pieces](blocks-in-pieces.md) keep their pace in virtual time, where no seat takes CPU. Do 151 real seats on uplinks of 10 Mbit/s make 29 blocks a minute for 30,000 hosts, and return from a power cut?
Each needs a core, so one machine has room for a fifth of them. `experiments/scale/seats.py` on 20 machines of eight cores takes about 45 core-hours.

**The answer,** from one run of `529a23af` for 40 core-hours, with 50 ms added to each trip. The figures are of the 222 blocks after the crowd had listed its texts, with one epoch's turn.

| | Measured | Target |
|---|---|---|
| Blocks a minute | **28.9** | 29 |
| The longest gaps, s | 4.6, 4.1 and 3.9 | |
| Running a block, s: p50, p90, p99 | 0.05, 0.12, 0.31. The slowest machine's p90 was 0.18 | 0.15 at p90 |
| A block's age when a seat has it, s: p50, p99 | 0.73, 2.2 | |
| One seat's upload, Mbit/s | 1.9 | Under 10 |
| Lapsed leases | None | None |
| From the restart to the first block, s | 9.0 | |
| ... to a lease | 9.1 for 135 seats, and **19.1** for 16 | 15 |

The machines were about a tenth busy, so a third of them would have done. No seat colluded, and there were no other relays. The power cut was a SIGKILL, and witnesses signed inside each seat's process.
The 16 late seats had every block on time, so they waited for a lease and not for the ledger.

## The peak of 0.7.0

**The question.** With this release's gateway, ledger and routing, does the whole peak keep every promise through a destroyed machine, a lost site, a power cut and a redraw of all slots?
Is p99 1.0 s outside the outages, are 99.99% of queries right, and is service back within 15 s? The last short run had [a p99 of 7 s at a turn](where-the-time-goes.md#after-4386c6f6), which no smaller network shows,
and we think that we have [removed its cause](finding-ones-slots.md#only-texts-that-it-holds-or-could-fetch). One machine carries a sixth of the load, so this is `peak` on its 118 machines. Its faults now come before the second turn, so that the redraw has a minute of its own.

**The answer** is one run of `df1e2b76` on seed 7502, for 339 core-hours, after `miniature` had passed every check on one machine. The promises that it checks held, and 99.991% of queries were right.
p99 was 2.6 s, and service returned after 24.7 s, so both miss, and both are worse than 0.5.0's. [The earlier figures](earlier-figures.md#070s-first-run-on-118-machines) have the stretches, and [another page](where-the-time-goes.md#the-whole-peak-df1e2b76) the phases.

| Seconds from the command that starts 108 relays again | 0.5.0 | Now |
|---|---|---|
| They have opened their stores, on one machine | 8 | 7 |
| The first block | 11 | **17** |
| Most queries are served | | 20 |
| The check finds service back | 15.2 | **24.7** |

**We had not traced the late block,** and [some of these guesses were wrong](returning-from-a-power-cut.md). A restarted seat logged after 9 and 11 s that it couldn't vote, since its clock seemed 2 to 3 s ahead of the committee's. It says that too when it is short of CPU, and the busiest of the other relays' machines were at 94 to 98% around the restart.
With a third of the seats restarted and 15% lying, a block may need most of those seats. After the block, two relays said for up to 2 s that too few hosts had answered the ledger, and 937 queries were refused as `no_jury`.
`miniature` returned after 8.1 s, and 151 seats without load [after 9](#seats-on-capped-uplinks). So the next test is that power cut with 151 seats and the gateways' reconnecting, on relays that are not short of CPU.

The other failed check counts queries that don't complete outside outages: 8,134 of 1.9 million. Of those, 7,191 lacked a lease and 937 a jury. We take them for the late return's, and did not date each.

## The return from a power cut

**The question.** Where did those 24.7 s go? With no cost for CPU, 300 simulated relays, of which 114 lose power and 45 lie, serve again 6 to 10 s after they start. Twelve real ones with 1,600 gateways take 8.7.
Neither shows the late blocks, and 151 real seats at the peak's two thirds of a core each don't fit one machine. So `return` has the peak's committee and machines, with fewer nodes and a fifth of the load, and we trace each seat through three power cuts. It takes 296 cores for about ten minutes.

**The answer** is on [its own page](returning-from-a-power-cut.md): 19 to 20 s without compiled bytecode, and 13 to 16 with it.

## The peak again

**The question.** With seats that are no longer misled by their first heartbeats, gateways that walk their rosters less, and compiled bytecode, is service back within 15 s at full size, and is the redraw's minute as quick as calm?
Smaller runs have a fifth of the load and no redraw. So this is `peak` on its 118 machines, with the same faults and a fresh seed, after `miniature` had passed every check on one machine.

**The answer is no to both,** from one run of `636cd961` on seed 7603, for 330 core-hours. [Its figures](earlier-figures.md#070-on-118-machines) have the stretches.
The runs differ in seed, machines, bytecode and three hours of other changes, so no column shows one change's gain.

| | `df1e2b76` | `636cd961` |
|---|---|---|
| Seconds from the restart to the first three blocks | 16.0, 20.8, 21.3 | 11.5, 12.3, 15.8 |
| ... until the check finds service back | 24.7 | **18.4** |
| Restarted relays that warned of their clocks | Some | None of 108 |
| p99 outside the outages, and up to the first | 2.60, 2.08 | **2.23**, 1.92 |
| p99 in the redraw's minute, and the load's lag | 3.80, 1.37 | **2.81**, 0.49 |
| ... and the slowest 1%'s detours, and their paths | 1.66, 1.65 | 1.32, 0.89 |
| The median machine of gateways in calm, % busy | 43 | 34 |
| Queries that failed outside outages, by the check, apart from cheats' | 8,134 | 22 |

**The third block took 3.5 s, and we don't know why,** since this run had no trace. The four longer gaps that we read in the traced runs each had a lying leader. The last query to be refused was sent before 16 s.

**One query ended 0.74 s late, which breaks promise 1.** Its deadline of 60 s fell 20 s after the restart, when all 122 gateways of its process were catching up at once, and that process ran up to 3.7 s behind.
It is [the known fault of a gateway that is very short of CPU](#the-outage-among-480-hosts). The first run had a longer lag there, and no late query.

**One heavy user had a bad minute and a half.** It sent 26 to 37 queries a second, and after second 860, 548 of them waited over 8 s. Its gateway had its own process, and its machine's other users had one such wait. We did not trace it.

## The missing hits

**The question.** A model of all 3,000 hosts gives today's rules 86% hits and a p99 of 1.35 s in calm, and the last run had 82% and 1.92. Where do the rest go?
Among 80 hosts the real system and its model agree, so only the full size can say. This is `calm` without [complaints at doors](deleting-complaints.md), after a short `miniature` on real machines.
Hosts now note their pins, refused pins and evictions, each decline, and whether they had each prompt's text. A slow query keeps its steps.

**The first try lost 112 core-hours.** We gave `--founded` a time some seconds ahead, 73 machines refused it at once, and we waited seven minutes for them without looking. Look at every part's log after 15 s.

**The answer** is with [the phases](where-the-time-goes.md#the-missing-hits-6c503345).

## With main memory

**The question.** Real hosts keep conversations in main memory by default, and that profile has run only among 80. What does `peak-ram` give at full size, where texts are rarer and pins more?
This is `calm` with `--profile peak-ram`, on the first changes for speed. It also shows whether those work at this size, before the longer run.

**The answer** is [1.17 s](where-the-time-goes.md#with-main-memory-dda623c8).

## The peak of 0.8.0

**The question.** With this release's caches, routing and return, does the whole peak keep every promise through its three faults? Is p99 1.4 s in calm and 1.7 outside the outages, and is service back within 15 s with no late ending?
Smaller runs have neither its rare texts nor its 151 loaded seats. This is `peak` with a fresh seed, and relays log each step of their return.

**A first try was lost** before its records were gathered, with the machine that drove it. 118 machines could then not be had, so the relays got 27 of eight cores in place of 54 of four. The destroyed machine therefore had 11 relays, and not 5.

**The answer is no to each, though narrowly for p99 and the return,** from one run of `04fc86be` on seed 8902, for 325 core-hours. [The manual](../docs/performance.md#the-peak-at-full-size) has the stretches, and [another page](where-the-time-goes.md#the-whole-peak-04fc86be) the phases.
The runs differ in seed, machines and the benchmark's mended texts, so no column shows a change's own gain.

| | 0.7.0, `636cd961` | `04fc86be` | Target |
|---|---|---|---|
| p99 up to the first outage | 1.92 | 1.54 | 1.4 |
| p99 outside the outages | 2.23 | 1.72 | 1.7 |
| p99 in the redraw's minute | 2.81 | 2.11 | |
| Seconds from the restart to the first three blocks | 11.5, 12.3, 15.8 | 8.7, 10.4, 12.3 | |
| ... until the check finds service back | 18.4 | 15.1 | 15 |
| Queries that ended late | 1 | **69** | 0 |
| The busiest user's queries that waited over 8 s, outside outages | 548 | 1 | |
| Conversations that colluders read, % | 10 | **13** | No more |
| The median machine of gateways in calm, % busy | 34 | 35 | |

**Colluders read more because [complaints at doors are gone](deleting-complaints.md),** we think. The release before those had 13.5%.

| Seconds from the restart: half, 90% and the last of the relays | |
|---|---|
| A restarted one has read its store | 3.2, 4.7, 5.8 |
| A seat may vote, after its roll call | 7.5, 8.4, 8.7 |
| Has the first block | 8.7, 8.8, 19.3 |
| Has the third | 12.5, 12.6, 19.4 |

Refusals turned from `no_committee_majority` to `no_jury` at 10 s, while hosts proved that they were present, and the last refused query was sent at 13 s. The load's processes then ran up to 4 s behind, and the check waits for a first token.

**The late endings are worse than before, and all are the cut-off site's.** Its three machines had 975 gateways each in eight processes, and 25 in their own. The cut itself doubled those processes' CPU. After the heal they took 4 to 8 cores, against about 2 in calm.
The quickest machine was back to normal in 25 s, with no late query. The other two were half busy in calm, took 55 s, and had all 69: up to 5.1 s late, and nearly all as `deadline_exceeded`. None was at a gateway with its own process.
So a return costs a gateway about 0.15 s more of CPU, which one user would not notice. We guess that it is the scouts' handshakes and the blocks that they bring, and did not profile it. In 0.7.0's run the same minute had a p99 of 2.4 s, and here 4.2.

**A small simulation shows no regression in that work.** We cut off 20 gateways with 6 of 60 relays for 40 s, on two seeds. In the 20 s after the heal, a gateway took 25 and 26 ms of CPU under 0.7.0, and 23 and 27 now, against 11 in calm. Both dialled 45 to 49 relays during the cut.
That leaves the machines' speed, work that grows with the roster, and the test bed, whose idle gateways now take turns.

**The heavy user's bad minute did not come back.** The busiest gateway sent 29 queries a second, with a p99 of 1.66 s. Such a gateway had [no CPU left](where-the-time-goes.md#the-missing-hits-6c503345) in the calm run, and now writes its streams less often. Its machine may also have been quicker.
