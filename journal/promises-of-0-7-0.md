# A record against the promises of 0.7.0

0.7.0 replaced the rules that privacy, held answers and recoveries rest on. So a tester, a model that wrote none of the code, recorded what
clients sent and got on real processes while nodes failed, and checked the record against the brief and the manual.

**On commit `e09f4276`, none of the five promises broke,** in 27,038 queries through 71 faults, 21 power cuts, a rollback and a recovery.
Four lesser checks [did](#what-broke), and a fifth in a rehearsal. Each has also broken on 0.6.0.

**A [second record](#the-second-record), on `54f82e6d`, had 2 late endings in 25,484,** on cores that were overloaded. That breaks the first promise's deadline. The rest held.

**In a [third record](#the-third-record), none broke:** 31,981 queries on `5852cb0a`, and 12,422 on `5a85d836`, which has one statement more. Lesser checks did.

**A [fourth record](#the-fourth-record) had 9 late endings in a run on starved cores, and none in two more:** 33,730 queries, on `425ede9a` and `278a3f0b`. The other promises held in all three.

**After the last fix, in a [fifth record](#the-fifth-record), none broke:** 20,439 queries on `d3c3f7fe`. Three lesser checks did, each as before.

## The runs

The load, faults and checks are those of the script `every_promise`, which [judged 0.6.0](checking-the-fixes.md#records-against-every-promise), with its limits unchanged.
Beside it ran `wide`, which sends tool calls in all four APIs, raw prompts and odd text. Neither is part of the project. Every answer was compared with `hearthnet reference`.

A test network gives each node its own operator, and so can't break [the two sides](two-sides.md). We therefore also founded clubs by the guide, in which four people run both a relay and a host.
The firewall noted each relay that a gateway dialled. Some prompts named their gateway, and hosts' memory was searched for those names, which finds jurors as well as writers.
One gateway of each club named a trusted juror.

| Seed | Network | Faults | Queries, and `wide`'s | Checks that broke |
|---|---|---|---|---|
| 7101 | 10 relays, 14 hosts, 2 cheats | 11: halts, a split, all hosts or jurors lost, entries killed | 6,947 and 798 | None |
| 7102 | 16 relays with one Byzantine, 14 hosts, a cheat, epochs of 40 s | 34, up to two at once: kills, pauses, cuts, and slow, full or empty disks | 6,990 and 975 | None |
| 7103 | A club of six | 15: a person, the trusted juror, a gateway or everyone lost | 4,356 and 662 | None |
| 7104 | A club of seven, which expels one | 5: a person or the trusted juror lost | 1,230 and 93 | Completions |
| 7105 | 10 relays, 14 hosts | 6 overloads | 7,515 and 481 | Return of service, next turns, memory |
| None | 4 relays, 9 hosts, a cheat | 12 power cuts that lose unsynced writes, under load and just after votes | 776 | None |
| None | 4 relays, 6 hosts | 9 such cuts, each the moment that a relay shows a new verdict | Only probes | None |
| 7101 on 0.6.0 | As above | 11 | 6,885 and 840 | True causes |
| 7105 on 0.6.0 | As above | 6 | 7,584 and 490 | Next turns, memory |

Each was run once, for 3 to 18 minutes. They shared 12 cores of a 32-core machine that also ran the test suite, with a load average of 4 to 98. The recorder lagged by 0.91 s at worst.
A seed doesn't fix the order of the faults, since the load draws from it too. So the two releases met different sequences.

One small change to the source came later, in how a link closes. A run of three minutes on commit `3d3d4e68`, with seed 7106, had 1,234 and 239 queries, 8 faults of relays and hosts, and a cheat. No check broke.

## Each promise

The counts are of the first five runs.

| Promise | Would break it | Cases | Broke |
|---|---|---|---|
| 1. One ending, in time | No single, explicit ending from a live gateway, or one over 0.25 s late | 25,106 | 0 |
| | An honest host's answer differs from the reference | 21,094, of which 341 were continued | 0 |
| | One of `wide`'s is wrong, late or unreadable | 3,009 | 0 |
| 2. No one sees both | An operator is dialled by a gateway, and has its prompts | 8 gateways | 0 |
| | Users' text is in a folder, a page or a relay's memory | 116 nodes | 0 |
| 3. One order | A node's verdicts aren't the start of the one order | 2,480 listings of 9 verdicts | 0 |
| | Nodes disagree on a block | 60,401 samples | 0 |
| 4. Bans hold | A host answers 30 s after its ban | 11,406 answers, 4 bans | 0 |
| 5. Refused, never unchecked | A query is served with no fresh head, no host or no jurors | 1,079, 762 and 154 | 0 |
| | A held answer completes without a pass | 2,610 | 0 |
| Cheats are dropped, and no honest host is | | 3 cheats, after 2, 4 and 5 wrong answers | 0 |
| A trusted juror checks each held answer | One completes while it is off | 126 | 0 |
| | It writes an answer | 1,045 | 0 |
| | A plain answer fails while it is off | 61 | 0 |

The first check of trusted jurors can fail: on 0.6.0, all 32 held answers completed while that juror was off.

After each of the 21 power cuts, every verdict was kept, and service returned in 3.1 to 7.7 s.

The club of seven ended with two tests of [witnesses](counted-witnesses.md), under 438 more queries. None was served in either halt, and all nodes kept the ban.

| Step | Result |
|---|---|
| Every relay is rolled back to before the ban | No lease in 35 s. With the newer disks back, service returned after 13.4 s |
| Two of four relays are lost, and the founders recover with every host off | No lease in 25 s. Service returned 3.5 s after the hosts started |

## What broke

| Check | 0.7.0 | 0.6.0 | Why |
|---|---|---|---|
| 99.9% complete under minor faults | 10 of 1,194 refused as `no_jury`, in the club of seven | 3 of 458 | [An expulsion leaves the peak](#six-who-were-seven) |
| Nothing is refused 15 to 35 s after a fault | 1 of 859: a tool call, 26 s after a flood of all gateways | 0, and 3 of 661 in a rehearsal | Not traced. It looks like the [known](../docs/known-issues.md) backlog after an overload |
| 98% of next turns stay at their host | 8 of 170 left, during or soon after floods | 16 of 173 | Not traced. A busy host may decline |
| A node stays under 150 MB | The flooded gateway had 153 | 188 | [Known](bugs/a-flooded-gateway-keeps-its-memory.md) |
| An outage's refusal names its cause | 0 of 2,080, but 6 of 456 in a rehearsal | 10 of 509, and 4 of 608 | [Below](#an-outage-begins-as-an-overload) |

### Six who were seven

Six people keep tool calls with any one off. But a club of seven that has expelled one doesn't, at any gateway that the absent person may read for.
Its peak stays at seven, of whom 15% is one colluder, so a call needs three jurors where two are left. That refusal is safe. But it names no remedy, and the manual says that six are enough.

On real processes, 9 of 9 calls were refused, and again 50 s later, with epochs of 30 s. After a vote for `shrink --hosts 6`, all 9 completed. Since 0.8.0, [the refusal names that vote](bugs/a-smaller-club-was-told-no-remedy.md).

### An outage begins as an overload

A plain query that is sent in the first 7 s of a split, or of losing nearly all hosts, can be refused as `overloaded`. Ours all said that the jurors have no room, though most were gone.
`Services.true_cause` corrects that refusal only for a query that needs jurors, which is our guess at the cause. We tried five loads in 120 simulated cases, and none showed it. So it has no test, and we changed nothing.

## Rehearsals

These ran first, on `ca0c4c3d`, with a load average of up to 140. The checkout moved on during seed 15, whose nodes were already running.

| Seed | Run | Queries | Checks that broke |
|---|---|---|---|
| 11 | 4 faults, a cheat | 1,531 | None |
| 12 | The club of seven, 3 faults, the rollback and the recovery | 905 | Completions, 2 of 872. And one of ours, which was wrong |
| 13 | 8 faults, a cheat | 4,489 | True causes |
| 14 | A club of six, 14 faults | 2,921 | None |
| 15 | 5 overloads | 6,765 | Next turns, 6 of 138 |
| None | 5 power cuts | 98 | None |
| 12, 13 and 15 on 0.6.0 | 1, 4 and 5 faults | 469, 2,797 and 6,804 | Completions and trusted jurors; true causes; completions, return of service, next turns and memory |

Our wrong check took an answer with `Hearthnet-Audit: always` for a plain one, which must complete without the trusted juror. It is checked as a held answer is, so we then demanded that it fail.

## What the first record leaves out

- Real models, and so all that 0.7.0 changes in masks, templates, thoughts and sampling.
- Upgrades, several models, proxies, short links, waivers, `--witnesses`, `start-afresh`, and anything that takes a week.
- What is inside links, the brief's speed and scale, and colluders who act together.
- Some faults that the lot didn't draw. No run used a host's `pause` command, and only a rehearsal damaged a relay's store.

## The second record

Hedges, logprobs, blocks in pieces, feeders and compressed snapshots came later. So another model, which wrote none of them, repeated the record on commit `54f82e6d`.
It kept the scripts' load and limits, and added 0.4 queries a second with logprobs, in three APIs. Those were compared with the stand-in model's own, to the last digit.

| Seed | Network | Faults | Queries, and `wide`'s | Checks that broke |
|---|---|---|---|---|
| 7201 | 10 relays, 14 hosts, of which one swaps and one invents logprobs | 7: a halt, all hosts or jurors lost, entries killed, all restarted | 5,140 and 484 | Late, early, slow refusals |
| 7202 | 18 relays with 10 seats and one Byzantine, 14 hosts, a cheat, a snapshot each 16 blocks | 14, of relays, a gateway or all | 5,295 and 605 | Slow refusals |
| 7203 | 10 relays, 20 hosts, of which three `stall`, `feign` and `drip` | 23, two at once, of hosts, relays and a gateway | 5,340 and 566 | Late, early, `pause` |
| 7204 | A club of six. A mistake in our script ended it early | 6 | 1,920 and 223 | None |
| 7205 | 10 relays, 14 hosts | 5 overloads | 6,069 and 338 | Return of service, next turns |
| 7206 | A club of six | 9: a person, a host or a gateway lost | 2,970 and 335 | Next turns |
| None | 4 relays, 9 hosts, a cheat | 8 power cuts that lose unsynced writes | 1,057 | None |
| None | 4 relays, 6 hosts | 9 such cuts, each at a new verdict | Only probes | None |

Each ran once, for 5 to 13 minutes. Up to six networks shared seven cores with the test suite, at a load average of 14 to 101. The first three shared four cores, and their recorders lagged by up to 3.1 s.

A network this small cuts no block, and has one level of relays. So seed 7202 ran with two changes: `SPARE_BYTES` was 0, and relays without a seat were drawn into two levels.
Seats then rebuilt 3,159 bodies from pieces, and relays kept a feeder that had no seat 1,544 times.

| Promise | Would break it | Cases | Broke |
|---|---|---|---|
| 1. One ending, in time | No single, explicit ending from a live gateway | 25,586 | 0 |
| | It is over 0.25 s late | 25,484 | **2** |
| | An honest host's answer differs from the reference | 22,010. In all, 385 were continued, and at least 294 queries hedged | 0 |
| | An answer that a staller began is wrong | 39 | 0 |
| | Honest logprobs differ from the model's | 1,140, of which 8 were continued | 0 |
| | One of `wide`'s is wrong, late or unreadable | 2,551 | 0 |
| 2. No one sees both | An operator is dialled by a gateway, and has its prompts | 3 gateways | 0 |
| | Users' text is in a folder, a page or a relay's memory | 135 nodes | 0 |
| 3. One order | A node's verdicts aren't the start of the one order | 2,569 listings of 12 verdicts | 0 |
| | Nodes disagree on a block | 56,586 samples | 0 |
| | A power cut loses a verdict | 17 | 0 |
| 4. Bans hold | A host answers 30 s after its ban | 11,691 answers | 0 |
| 5. Refused, never unchecked | A query is served with no fresh head, no host or no jurors | 794, 670 and 135 | 0 |
| | A held answer completes without a pass | 2,697 | 0 |
| Cheats are dropped, and no honest host is | | 3 cheats, after 9, 2 and 1 wrong answers or logprobs | 0 |

### What broke in it

| Check | Cases | What we know |
|---|---|---|
| No ending is late | 2, by 0.42 and 0.70 s. Both were `deadline_exceeded` | Around the first, that gateway took 0.5 s over `/status`. During the second, the recorder stood still for 1.3 s. Both fit the [known issue](../docs/known-issues.md) of a starved gateway, but we didn't prove that |
| No query is given up in under half its time | 3 of 333, with deadlines under 5 s | A gateway that is short of CPU does so by design |
| An outage's refusal takes under 3.25 s | 9 of 624 | All came while every relay and host was starting, on four cores |
| Nothing is refused 15 s after a fault | 7 of 733, as `overloaded`, sent 15 to 17 s after a flood of all gateways | Not traced. It looks like the known backlog. The same seven break the check of 99.9% |
| 98% of next turns stay at their host | 6 of 132 around floods, and 5 of 120 in the club | Not traced |
| A host takes no query 5 s after `pause` | 3 of 329 | Our clock began as the command was started. The hosts first showed `resting` 13 s later, and these came before that |

We then repeated the first late query's fault, a pause of all hosts, with one network on those four cores and seed 7207. None of 1,218 was late, and no check broke.
That is too few to show the cause, and isn't in the counts above.

A rehearsal on `2dec238f` also saw a relay that has just lost its seat show `spare_seats` as null for 2 to 4 s, under a lease. The other rehearsals, of a club and of four power cuts, broke nothing.

Service returned 15 to 32 s after a power cut, where the first record had 3 to 8. Under load, starting the processes took 12 to 26 s of that, and service followed 4.7 to 7.0 s later. So this record says nothing of faster witnesses.

### What it leaves out

- All that the first record does, except a host's `pause` and a damaged store.
- Trusted jurors, a rollback, a recovery, an expulsion and a split.
- Blocks that are large by themselves, real levels of feeders, and large snapshots. Nodes returned with old and empty disks, but we didn't count the snapshots that they fetched.
- Logprobs in `/v1/completions`, PDFs, and a comparison with 0.6.0.

## The third record

Private networks, upgrades by vote, hosts that only judge, complaints to doors and kept routes came later still. So a third model, which wrote none of the code, repeated the record.
It kept the scripts' load and limits, ran `wide` at half a user a second, and added runs for the first three. The source changed once meanwhile: a query now forgets its failed doors when their host is heard.

| Commit | Seed | Network | Faults | Queries, and `wide`'s | Load average | Checks that broke |
|---|---|---|---|---|---|---|
| `5852cb0a` | 7301 | 10 relays, 14 hosts, 2 cheats | 10: halts, all hosts or jurors lost, entries killed, all restarted | 5,552 and 670 | 16 to 96 | None |
| | 7302 | 16 relays with one Byzantine, 14 hosts, a cheat, epochs of 40 s | 34, two at once, with full and damaged disks | 5,870 and 763 | 16 to 96 | None |
| | 7303 | Private, with 10 relays, 14 hosts and a cheat | 6, around five further votes for `private` | 4,370 and 516 | 16 to 96 | True causes, a cache hit, samples |
| | 7304 | A club of six | 12: a person, a host, a gateway or the majority lost | 3,895 and 672 | 16 to 96 | None |
| | 7305 | 10 relays, 14 hosts | 6 overloads | 7,463 and 487 | 45 to 96 | Return of service, next turns, memory |
| | 7306 | 10 relays, 14 hosts of which three only judge, a cheat | 6, with an upgrade by vote, and kills during its switch | 1,787 and 213 | 16 to 51 | Problems shown, one of `wide`'s |
| | 7307 | 10 relays, 14 hosts, a cheat | 5: a split, all hosts or jurors cut off, an old disk | 3,044 and 293 | 27 to 96 | True causes, a cache hit |
| | None | 4 relays, 9 hosts, a cheat | 12 power cuts that lose unsynced writes | 881 | Up to 96 | None |
| | None | 4 relays, 6 hosts | 9 such cuts, each at a new verdict | Only probes | Up to 96 | None |
| `5a85d836` | 7311 | As 7301 | 6, with a split | 3,440 and 378 | 10 to 96 | None |
| | 7312 | As 7302 | 24 | 3,655 and 515 | 10 to 96 | None |
| | 7313 | As 7303 | 4, around three further votes | 2,688 and 317 | 10 to 78 | Samples |
| | 7314 | As 7304 | 9 | 2,639 and 420 | 10 to 90 | True causes |

Each ran once, for 3 to 15 minutes, on one to three cores of a machine that also ran the test suite. The recorder lagged by 0.85 s at worst. No ending was late, so no run was repeated.
The script counts a planned calm as a fault, and four of these were such in the first seven runs, and one in the last four.

| Promise | Would break it | Cases on `5852cb0a` | On `5a85d836` | Broke |
|---|---|---|---|---|
| 1. One ending, in time | No single, explicit ending from a live gateway, or one over 0.25 s late | 29,914 | 12,051 | 0 |
| | An honest host's answer differs from the reference | 24,840, of which 396 were continued | 10,309 and 184 | 0 |
| | One of `wide`'s is late, unreadable, or complete and wrong | 3,614 | 1,630 | 0 |
| 2. No one sees both | An operator is dialled by a club's gateway, and has its prompts | 3 gateways | 3 | 0 |
| | Users' text is in a folder, a page or a relay's memory | 181 nodes | 100 | 0 |
| 3. One order | A node's verdicts aren't the start of the one order | 3,189 listings of 16 verdicts | 1,522 of 11 | 0 |
| | Nodes disagree on a block | 71,254 samples | 32,740 | 0 |
| | A power cut loses a verdict | 21 | Not tried | 0 |
| 4. Bans hold | A host answers 30 s after its ban | 14,839 answers | 7,316 | 0 |
| 5. Refused, never unchecked | A query is served with no fresh head, no host or no jurors | 1,183, 1,009 and 201 | 635, 230 and 75 | 0 |
| | A held answer completes without a pass | 3,285 | 1,267 | 0 |
| Cheats are dropped, and no honest host is | | 6 cheats, after 0 to 7 wrong answers | 4, after 3 to 8 | 0 |
| A private network | A gateway with no link is served | 619 | 374 | 0 |
| | An old link is served a minute after a vote | 622 | 352 | 0 |
| | A good link is refused, outside an outage | 158 | 93 | 0 |
| | A member is told to get a link | 4,370 | 2,688 | 0 |
| A host that only judges writes nothing | | 3 hosts, with 519 audits | Not tried | 0 |

The votes for `private` carried while nodes were off, or just before all were killed, the ledger halted or every host was lost. An old link's last answer ended 10 to 24 s after each.
Three more gateways sent those probes, beside the counts of queries above. They were unmodified, so this doesn't show what entries refuse.

The upgrade was to a build whose handshake, messages and store differ. All honest nodes were ready on it 16 s after the first ran it. Service returned 5 to 13 s after a power cut.

### What broke in the third

| Check | Cases | What we know |
|---|---|---|
| An outage's refusal names its cause | 11 as `overloaded`, in the first 10 s of a split | [Known](#an-outage-begins-as-an-overload) |
| | 3 held answers as `no_jury`, 6 to 15 s into a club's loss of two relays. A rehearsal had one too | Not traced. The lease still ran, and its jurors may have been out of reach |
| | 2 as `rate_limit_exceeded`, sent as all hosts died just after a vote | Not traced. All nodes shared one address |
| Nothing is refused 15 s after a fault | 3 of 845, as `overloaded`, sent 15 to 18 s after a flood of all gateways | It looks like the known backlog. The same three break the check of 99.9% |
| 98% of next turns stay at their host | 8 of 177, around floods | Not traced, as in both earlier records |
| A node stays under 150 MB | The flooded gateway had 154 | [Known](bugs/a-flooded-gateway-keeps-its-memory.md) |
| A stranger hits no private prompt's system message | 2 of 293 reported cached tokens | Probably their own earlier tries. One was a continued answer, at other hosts than the private prompt's. The other had 256, where a real hit has 704, but it was at the same host, and we didn't prove the cause. [The fourth record](#a-strangers-hit-is-its-own) traced such hits. 18 more at the same host had none. Of 2,858 prompts that no one else had sent, 9 also reported some |
| A quarter is sampled in a host's first five minutes | 160 of 966, and 157 of 917 | Our mistake: those records begin about 90 s after the founding. Counted from that, 142 of 636 and 133 of 619 are within the same limit |
| No problem shows 30 s after all faults | 637 samples | They fell between the vote and the switch, when `upgrade` is shown as the manual says |
| None of `wide`'s is wrong | 1 | A cheat's junk, which ended as `answer_disproved`. A failure names no host, so that script can't excuse it |

Four rehearsals on `1f8fb9d6`, with seeds 21 to 24, had 8,324 queries. They broke true causes in the club, with 2 of 181, and met the notice of the upgrade.
They also found that a gateway which is shut out took a minute to stop, since it waited for audits that could not end. `5852cb0a` fixes that.

On `5a85d836`, 80 fresh scenarios of `hearthnet lab run random`, with seeds 4100001 to 4100080, broke no check.

### What the third leaves out

- Real models, logprobs, PDFs, trusted jurors, a rollback, a recovery, an expulsion, and a comparison with 0.6.0.
- What is inside links, and so which relays kept routes and complaints meet. No run had a staller.
- On `5a85d836`: overloads, the upgrade, and power cuts that lose unsynced writes.

## The fourth record

A fourth model, which wrote none of the code, put the earlier scripts into one that plays eight networks in under 15 minutes on eight cores. It kept their loads and limits, but for the corrections below.
The seed now fixes a list of faults, so that each record has every kind. It added what the third left out: logprobs in four APIs, a staller, a trusted juror, a rollback and a recovery.

| Network | Faults |
|---|---|
| 10 relays, 14 hosts, of which one swaps and one invents logprobs | 7: halts, all hosts or jurors lost, a split, entries killed, all restarted |
| 16 relays with one Byzantine, 16 hosts with a cheat and a staller, epochs of 40 s | 16, two at once: kills, pauses, cuts, and old, empty, damaged or full disks |
| 10 relays, 14 hosts | 4 overloads |
| Private, with 10 relays, 14 hosts of which three only judge, and a cheat | 4, around three further votes for `private` |
| 7 relays, 9 hosts, a cheat | Every relay is rolled back to before its ban. Then three are lost for good, and the founders recover |
| A club of six, where a fourth gateway names a trusted juror | 10: a person, that juror, a gateway or the majority lost |
| 4 relays, with 9 hosts and with 6 | 10 power cuts under load and 6 at a new verdict, all losing unsynced writes |

It ran three times, on a machine with a load average of 43 to 90.

| Seed | Commit | Queries, and `wide`'s | The recorder's worst lag | Result |
|---|---|---|---|---|
| 7401 | `8d9e60bd` | 14,003 and 1,815 | 4.1 s | **9 late endings,** on [starved cores](#the-starved-run). The overloads and the recovery ran out of time |
| 7402 | `425ede9a` | 14,407 and 1,808 | 1.2 s | No promise broke. The overloads ran out of time |
| 7403 | `278a3f0b` | 19,323 and 2,038 | 0.75 s | No promise broke |

The counts leave out runs that were cut short. We judged what there was of seed 7402's overloads: none of 2,592 was late, and 12 of 74 short deadlines ended early in a flood, on two cores.

| Promise | Would break it | Cases in 7402 and 7403 | Broke | In 7401 |
|---|---|---|---|---|
| 1. One ending, in time | No single, explicit ending from a live gateway | 31,327 | 0 | 0 of 12,036 |
| | It is over 0.25 s late | 31,327 | 0 | **9** of 12,036 |
| | It completes late | 25,077 | 0 | **1** of 9,738, which is one of those nine |
| | An honest host's answer differs from the reference | 25,010, of which 434 were continued | 0 | 0 of 9,695 |
| | Honest logprobs differ from the model's | 1,331, of which 12 were continued | 0 | 0 of 667 |
| | One of `wide`'s is late, unreadable, or complete and wrong | 3,846 | 0 | 0 of 1,815 |
| 2. No one sees both | An operator is dialled by a club's gateway, and has its prompts | 8 gateways | 0 | 0 of 4 |
| | Users' text is in a folder, a page or a relay's memory | 263 nodes | 0 | 0 of 102 |
| 3. One order | A node's verdicts aren't the start of the one order | 3,877 listings | 0 | 0 of 1,536 |
| | Nodes disagree on a block | 73,778 samples | 0 | 0 of 28,513 |
| | A power cut loses a verdict | 32 | 0 | 0 of 16 |
| 4. Bans hold | A host answers 30 s after its ban | 14,523 answers | 0 | 0 of 6,548 |
| 5. Refused, never unchecked | A query is served with no fresh head, no host or no jurors | 3,068, 515 and 274 | 0 | 0 of 1,082, 334 and 50 |
| | A held answer completes without a pass | 3,384 | 0 | 0 of 1,205 |
| | A tool call is shown while its trusted juror is off | 52 | 0 | 0 of 46 |
| Cheats are dropped, and no honest host is punished | | 10 cheats, 120 honest hosts | 0 | 0 of 4 and 45 |
| A private network | A gateway is served with no link, or an old one a minute after a vote | 762 and 703 | 0 | 0 of 509 and 475 |
| A host that only judges writes nothing | | 5,203 answers | 0 | 0 of 3,163 |

In seeds 7402 and 7403, service returned 6.5 to 11.1 s after a power cut under load, and an old link's last answer ended 10 to 22 s after a vote.

### The starved run

We ran simulations and tests beside seed 7401 at idle priority, and wrongly thought that they would give way. But that kernel shares CPU equally among sessions, whatever their processes' priority.
So some 120 nodes had only a part of their cores. Nine queries ended late, by up to 3.4 s, and one of those was a slow reader's, which the recorder itself held up. The others were all `deadline_exceeded`, with deadlines under 5 s.
Around the two latest, that gateway took over a second for `/status`, or gave none. All fit the [known issue](../docs/known-issues.md) of a gateway that is short of CPU, though we didn't prove that of each, and it was later than we had seen. Eight lesser checks broke too, mostly of speed.
Before the next seed, we lowered the priority of the simulations' sessions, and changed nothing for this in the product or the limits.

### What broke in the fourth

| Check | Cases in 7402 and 7403 | What we know |
|---|---|---|
| An outage's refusal names its cause | 9 of 2,989, as `overloaded` or `no_jury`, in the first 10 s of a split or a club's halt | [Known](#an-outage-begins-as-an-overload) |
| A stranger hits no private prompt | 3 of 165 | [Their own earlier tries](#a-strangers-hit-is-its-own) |
| One who is shut out is told to get a link | 7 of 1,033, which got `no_secret_yet` just after a vote | The check was wrong: the manual gives that code until a founder's node has made the secret. It now allows that for 15 s |
| No partial text of `wide`'s is wrong | 1 of 31 | Junk that ended as `answer_disproved`, as that network's cheat was dropped |

We corrected two more checks. The share of early samples now counts from the founding, as the third record advised.
And in seed 7401 a member's gateway was told four times to get a link, when a vote carried while both its relay and its host were off. The manual says so, and the check now leaves that out. The fifth tester [read all three](#a-second-reading-of-three-corrections).

### A stranger's hit is its own

The third record could not explain a stranger's 256 cached tokens, at the host that had just read the same prompt in private. That is no leak.
A busy host that declines a prompt reads it anyway when it is idle, under the query's own salt. If the query returns, what was read counts as a hit.

- **On real processes,** we fetched the steps of every new prompt that had a hit, in all three seeds. There were 5 of 793 strangers' requests, and 21 of 4,363 prompts that nobody had sent before: 0.6% and 0.5%.
  All 26 had been declined, and were answered by a host that they had been sent to before. None had a hit on its first try. The old query's steps are lost, so we can't show the same of it.
- **In simulation,** we played each world twice. The private prompt was the stranger's in one, and another of that length in the other. In 750 pairs, 125 at the same host, the stranger's steps had the same times to the last digit, and no hit.
- **`tests/routing/test_strangers.py`** makes such a hit at the same host, and demands the same hit and times in both worlds. It fails if all prompts share a salt.

### Three changes that nobody had tested

| Change | Result |
|---|---|
| [A hearing trades places](a-calls-wait.md#a-testers-findings-on-trades) | It could make a prompt late. Fixed in `425ede9a` |
| [A query remembers its failed doors](keeping-routes.md#a-testers-findings-on-strikes) | No promise broke. The threat model lacked one older case |
| [A host looks only at texts that it holds or could fetch](finding-ones-slots.md#a-testers-findings) | It acts as before |

The same tester ran [400 random scenarios](checking-0-7-0.md#four-hundred-more).

### What the fourth leaves out

- Real models, PDFs, an upgrade, an expulsion, waivers, proxies, and a comparison with 0.6.0.
- What is inside links, the brief's speed and scale, and anything that takes over a quarter of an hour.

## The fifth record

Eight more commits changed the source, among them how seats return from a power cut and when a gateway clears new readers. So a fifth model, which wrote none of the code, repeated the record on `d3c3f7fe`.
It changed nothing in the scripts. Seed 7601 played the fourth record's eight networks, and seed 7602 an upgrade by vote, with kills during the switch.

Each ran once, on eight cores, with a load average of 26 to 49 on the machine. All runs finished, and the recorder lagged by 0.73 s at worst. They had 20,439 queries, 2,207 of `wide`'s, and 65 faults.

| Promise | Would break it | Cases | Broke |
|---|---|---|---|
| 1. One ending, in time | No single, explicit ending from a live gateway, or one over 0.25 s late | 17,938 | 0 |
| | An honest host's answer differs from the reference | 15,099, of which 264 were continued | 0 |
| | Honest logprobs differ from the model's | 852 | 0 |
| | One of `wide`'s is late, unreadable, or complete and wrong | 2,207 | 0 |
| 2. No one sees both | An operator is dialled by a club's gateway, and has its prompts | 4 gateways | 0 |
| | Users' text is in a folder, a page or a relay's memory | 172 nodes | 0 |
| | A new prompt hits a cache at a host that it had not been sent to | 2,034 | 0 |
| 3. One order | A node's verdicts aren't the start of the one order | 2,247 listings | 0 |
| | Nodes disagree on a block | 43,989 samples | 0 |
| | A power cut loses a verdict | 16 | 0 |
| 4. Bans hold | A host answers 30 s after its ban | 8,134 answers | 0 |
| 5. Refused, never unchecked | A query is served with no fresh head, no host or no jurors | 1,210, 264 and 100 | 0 |
| | A held answer completes without a pass | 2,021 | 0 |
| | A tool call is shown while its trusted juror is off | 37 | 0 |
| Cheats are dropped, and no honest host is punished | | 6 cheats, 80 honest hosts | 0 |
| A private network | A gateway is served with no link, or an old one a minute after a vote | 368 and 328 | 0 |

Service returned 4.9 to 13.7 s after a power cut under load, where the fourth record had 6.5 to 11.1. That includes starting 14 processes on two cores, so it can't show whether the last changes gained time.
All honest nodes ran the upgrade 16 s after the first.

| Lesser check that broke | Cases | What we know |
|---|---|---|
| An outage's refusal names its cause | 5 of 1,183. All were tool calls, refused as `no_jury` 10 to 11 s after a club lost two of its four relays | [Known](../docs/known-issues.md#minor-faults), and seen in the third and fourth records. The lease still ran |
| No query is given up in under half its time | 1 of 191, after 0.11 of 0.74 s, in a flood of all gateways on two cores | That gateway had just taken 0.49 s over `/status`. One that is short of CPU [ends queries early](bugs/a-burst-ends-late.md) |
| No problem shows 30 s after all faults | 134 samples | All showed `upgrade`, between the vote and the switch, as the manual says |

It leaves out what the fourth does, except the upgrade. Nor did it aim a fault at the turn of a long epoch, use a host's `pause`, or stop a gateway gently in mid-answer.

### A second reading of three corrections

We compared the checks with their originals, and looked at every case that the corrections excuse in seeds 7401 to 7403 and 7601. All three are true corrections, but one is wider than its reason.

| Correction | Finding |
|---|---|
| `no_secret_yet` is allowed for 15 s after a vote | True. The manual gives that code, and the query is still refused. All 25 such refusals were of queries sent before the vote's command had returned, so none needed the 15 s. Without this correction, seed 7601 would have broken the check too |
| A member may be told to get a link while both its nodes are off | True of its four cases: a gateway gets the secret from its own relay or host. **But it is too wide.** It doesn't ask that a vote carried meanwhile, and goes on for 15 s after the fault. So it also leaves out a power cut, just when a lost secret would show: 198 to 392 queries a run. It hid nothing else. By the original check, seeds 7402, 7403 and 7601 have 0 of 2,751, 2,778 and 2,673 |
| Early samples count from the founding | True. The manual's five minutes are a host's first, and the record begins up to 165 s into them. The limit is the same, and a rate of 10% would break it |

The check of later samples, which nobody changed, can't fail with under 640 answers, and most runs have fewer. One run of seed 7601 drew 0 of 196, where 4.9 are expected, though it drew 4 of its other answers.
All its runs together drew 47 of 1,612, or 2.9%, and 2.5% are promised.
