# Volunteers who stay

**Problem.** Where half of the hosts keep the same hours and nights are quiet, a network was closed for 13 hours a day, since [colluders would be most of its jurors](two-fifths-of-usual.md#can-any-rule-serve-nights-and-hours-together).
And a host ran at full priority, and yielded only when its owner paused it. A model that tried the product as a volunteer would ranked both among the reasons to leave.

## Judging without serving

The night lacks jurors more than writers. So a host may stay on outside its hours, as a juror alone.

| Option | Why not, or what it costs |
|---|---|
| Stay listed, and decline every query | No change to the ledger. But each declined prompt has been read, and has cost a round trip. At night that would be most hosts |
| Put it in the host's application | It would hold from the first block. But a changed application needs a new sealing key, and stored blocks hold signed applications |
| A field at the end of `Abstain` | Built first. We had assumed that msgspec's `omit_defaults` drops a last field from an array. A test showed that it doesn't, so earlier releases' abstentions would no longer have verified |
| **`OnlyJudge`, an abstention of another tag** | It shares the rate limit of 15 s. A host that starts at night is listed as serving for a block or two, and declines meanwhile |

The roster's flag changes one function, `offering`, which a host that changes its model already used. `hindrance`, presence, juries, thresholds and orders of readers don't read it.

### What a cheat can do with it

| Try | Result |
|---|---|
| Stall, and set the flag when a complaint comes | Probes went only to offering hosts, so this would have ended them. They now ignore the flag. An honest host declines them, as any busy host may, and a silent one is suspended |
| Set it after a wrong answer | It stays listed with its jury, and is dropped |
| Set and clear it until a circle is the colluders' | A circle is drawn from the pool, which the flag doesn't change. Its writer is drawn among those members who serve, or from outside if none does. A writer that sets it stays on as a juror, so the conversation gains no reader |
| Count as present without serving | Declining everything already did that. A forgery's odds already take the writer to be a colluder |
| Move slots | It sends its own away, as leaving does |

`tests/audit/test_only_judging.py` has the first three.

### What it gains, and what it costs

Simulated ledgers, two days, seeds 11 and 12: `hearthnet lab run days --with hosts=100 --with days=2 --with orderly=true --with hours=true --with judging=N`.

| Of the hosts with hours, who go on judging | Hours closed a day | Colluders' largest share of jurors | ... and of writers |
|---|---|---|---|
| None | 14.5, 12.8 | 37%, 38% | 37%, 38% |
| 20% | 2.7, 1.8 | 42%, 43% | 58%, 60% |
| 35% | 0, 0 | 38%, 38% | 60%, 60% |
| All | 0, 0 | 21%, 20% | 62%, 62% |

**So colluders gain nothing by setting the flag, but do write much of a night that others keep open.** Those queries would have been refused. In hours that were open anyway, their share of writers is the same, and of jurors lower.
Nothing bounds it: if all honest hosts only judge, colluders read every prompt, as the only host of a model always has. As most of the writers, they can also set the median speed by which routing weighs hosts.
A floor on writers that kept them under half would be 30% of the peak, which is about what closes the network now, so we added none. The threat model states it.

A juror vouches for no more answers than it has given, so uninvited keys don't age while most jurors only judge.

### The count in `status`

The closing number is not enough in a club, where tool calls need more. So `must_stay` bisects over the members who are present, and asks `hindrance` and `lack_of_readers`. Those who stay include all whom a user's entries may bar, and the largest fleet, which writes.

| Hosts, relays | 6, 4 | 12, 7 | 20, 10 | 50, 10 | 200, 30 |
|---|---|---|---|---|---|
| Answers, tool calls | 4, 5 | 5, 8 | 9, 13 | 21, 21 | 81, 81 |

## Low priority

Lowering the whole process would slow a host's renewals and its word as a witness, and any relay that shared the process. So only the thread that runs the model is lowered, to a niceness of 10. llama.cpp's threads inherit that.
macOS has one priority for a process, and we ran nothing there. A model is first loaded and timed at full priority, so a host's claimed speed is that of a free machine.

`experiments/real_models/giving_way.py priority`: `smollm2-135m` on two threads of three cores, a prompt of about 230 tokens, and programs that spin. One run each.

| Beside | Full priority: first token, tokens a second, the programs' share | Low priority |
|---|---|---|
| Nothing | 0.39 s, 109 | 0.38 s, 105 |
| One program | 0.40 s, 106, 99% | 0.38 s, 92, 99% |
| One on each core | 0.77 s, 5.9, 67% | **15 s, 0.1,** 94% |
| ... each in another session | 1.35 s, 2.7, 78% | 7.5 s, 0.2, 83% |

We had expected a tenth of the speed. But a step waits for all of its threads many times, so it is far less, and under the two tokens a second that gateways demand. While its owner uses every core, such a host loses its answers to others, and is a late juror.
It isn't suspended (read, and see below), because its event loop keeps full priority and withdraws an overdue query, which a probe takes as a refusal.

Linux shares a core between sessions, or control groups, before it looks at niceness. We didn't lower the session, since a terminal's other programs, such as a relay, are in it. So priority is a weak tool on a desktop, and does nothing for a graphics card.

## Giving way

It is a fourth [reason to rest](pausing-a-host.md), so the host leaves in order, and frees its memory. It is off by default, since a club may be unable to spare the host, and a machine that is always busy would never serve.

- **Whose use counts.** The cores that the host may use, less its own processes' time, or less all time at low priority if that is more. So two hosts on a machine don't drive each other off. The load average can't tell whose work it is.
- **When.** It goes once others have had 40% for 30 s more than they haven't, and returns after 300 s under 20%. A busy second undoes ten of those. So a build every five minutes keeps it away, and doesn't reload its model each time, while a brief burst only delays it. Half would be too much: a program of another session may get no more.
- **Graphics cards.** NVIDIA's library names each process's use. A process id that the host can't see is ignored, since in a container it may be the host's own. **That has run only against a made-up library,** and other makers' cards are not read.

`experiments/real_models/giving_way.py network` ran six real hosts of `smollm2-135m`, under one user who held every fourth answer. One host had a core to itself, until a program came to spin there. Two runs:

| That host | First | Second |
|---|---|---|
| Without giving way, for 100 s beside the program: queries that reached it, and verdicts | 3, none | 1, none |
| Gave way to its own light load, in 50 s | No | No |
| At rest, after the program began | 50 s | 37 s |
| Its memory, before and after | 385, 232 MB | 385, 233 MB |
| Serving again, after the program ended | **Not within 420 s** | 309 s |
| The user's queries that failed | None of 140, as last counted | None of 260 |

In the first, other work took every core for four minutes of the wait, as we learnt afterwards. We had blamed brief bursts, which then began the wait anew, and so made the rule that stands.
In the second, none of the 16 queries after its return came to it, so we saw it ready, but not answering. Neither run shows that it was probed. For that, simulated tests jam a host's queue.

## A tester's findings

The tester was a model that had not written this. It broke none of promises 2 to 5, and found that founders and owners were told wrong things.

| Found | Now |
|---|---|
| `status` said that one host serving is enough. But no one writes for a user whose entry they run. With that advice followed, 7 of 12 simulated clubs refused their user, four of them set up as the worst case | It says how many must serve, or one whose owner runs no relay |
| Its counts ignored that a fleet doesn't judge itself. In 73 of 120 cases, on drawn clubs with fleets, some such number of hosts was too few | They hold whoever stays and writes, and are too high if all are different people |
| `pause` said nothing when it stopped the night's last writer, since that refusal is for want of a host, and not of jurors | It says so |
| `status` showed one verified host where eight were | It counts those who only judge |
| A gateway with `members_only` was ready while all members only judged, and refused every query | It isn't ready |

**What held.** Eight real hosts of the stand-in served four users, while seven of them went to judging and back at the same minute. One judge lost its state folder, one was stopped for 35 s, one gave way, and one was paused through the morning.
Of 508 queries, 28 were refused, all around the half minute for which the only writer was paused. No judge got a query after its first 15 s, and there was no verdict.
In simulation, a lone writer of junk was dropped by hosts that only judged, after which queries were refused. Agents among 4 writers and 41 judges kept one writer and seven readers.

**A starved host.** Six real hosts ran `smollm2-135m`, and one shared its core with four programs that spin. One run each:

| That host | Result |
|---|---|
| The only writer, for 200 s | All 14 queries failed explicitly, within 63 s. It was probed 19 times, and got no verdict. Answers completed again within 20 s of the programs' end |
| One of six writers, for 100 s | None of 39 failed. The median held answer took 4.2 s and not 3.8, and the slowest three took 8, 16 and 20 s, against at most 4.2 |
| The same, at full priority | None of 33 failed. The median took 6.7 s and not 2.7, and the slowest three 13, 15 and 16 s. So the low priority is not what delays a club |

We had feared that the starved thread would hold Python's lock, or leave its engine's estimates too high to take work again. Another thread was at most 35 ms late, and the estimates were within a third after 13 s.

Colluders' share of a night's writers [has no fix](#a-floor-on-writers).
By reading only, the rule that doubts may sideline no more than a minority of writers protects no one on such a night, since the honest are that minority.

Not tried: a graphics card, macOS, and the cost of `status` among over 200 hosts.

### Four smaller changes

| Change | Tried | Result |
|---|---|---|
| A snapshot after an oversized block | 15 simulated runs with a limit of 1 to 250 bytes, in place of 512 KiB, with relays and then all of them restarted | Every node caught up, and listed all verdicts in order |
| Relays that start together keep to their levels | The second level of 40 relays restarted while all of the first was dead, on three seeds | All had leases after 6.1 s |
| A late first block, and stray pages | Read | Nothing found. The wall clock lengthens a wait, and grants no lease |
| A host looks for slots only among texts that it could hold | Read | Nothing found. A prompt's text is still looked up when it comes |

## A floor on writers

**Replaced: [the floor was built after all](one-peak.md#a-floor-on-writers).**

If 15 colluders stay and 10 honest hosts serve, a gateway must draw among 25 that it can't tell apart. So colluders write 60% whatever the rule, unless the query is refused or more honest hosts write.

| Option | Outcome |
|---|---|
| Refuse while colluders could be half of the writers | We counted those hours in the simulated days above. They are 6.8 and 5.9 a day with 35% judging, and 6.2 and 7.2 with all, so half of the closed night would be back. Colluders would still read 49% |
| Let judges write when few serve | That is serving, which their owners have declined. They can choose it by dropping their hours |
| Prefer old or well-rated writers | A colluder that only reads is never caught, and is the steadiest of hosts |

The same floor would refuse most second models, whose few hosts could always all collude. So this is the design's limit on the share that colluders read, and the threat model has it.
Judges take nothing from anyone: in every hour that is open without them, colluders' share of writers is the same, and their share of jurors lower.
