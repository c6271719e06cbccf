# Ageing keys

## The problem

An uninvited host loses nothing when it is dropped, since a new key is free. With its answers sampled at 10%, each key spoils about 16. Three cheats among 23 simulated hosts, each back as soon as the ration allowed,
spoilt 58 of every 1,000 answers by day, and 91 at night. The aim was under 1.

Checking every answer of every uninvited host ends that, but for ever costs more than such a host gives. So a key must come to be worth something. If 15% of hosts cheat, and an old key spoils 16 answers, it
must first give 2,400 right ones. We ask 3,600, which is 90 minutes of the peak's load.

## What ages a key

| Option | Why not, or why |
|---|---|
| Time on the roster | A cheat keeps a stock of idle keys, and spends one after another |
| Each gateway's own count | It can't be faked. But among 3,000 hosts a gateway meets each about once a day |
| Gateways' reports | Gateways are free, and a report that counted would have to name one |
| Passes, counted by jurors | The first release did that, and two one-token answers that a host showed its own jury [took its rate from 25% to 2%](free-keys.md). No juror can tell a user's hearing from the host's own |
| Probes, which jurors choose | They are made-up load, and a cheat can answer them and nothing else |
| **Passes, but no more than the juror has answered itself** | Chosen. A member knows its own load, and a cheat can raise that only by real queries. So a key ages slowly at night, and not at all in an idle network |

That stops a cheat from ageing a key *faster* by making up work. It can't stop it from making up work instead of serving, since the two look alike to everyone. So there is a second limit, which doesn't depend on
telling them apart: only as many keys age at once as 15% of the members present, oldest first. However many keys a cheat holds, it gets one old one for 24,000 of the members' answers, and spoils 0.7 in 1,000
(computed). That holds at night too, where cheats are more of the hosts. We had planned to raise the audit rate at night for that, and no longer needed to.

The key ages by the count that 60% of its jury reach, so colluders alone age none. A juror sends one transaction an epoch for all its young hosts, and none if it has none. The roster changes twice in a key's life.

## Our wrong guess: a lead of two is enough

We first checked all 3,600 answers by a lead of two. By day no wrong answer completed. At night, with 3 colluders among 9 members, 4 to 7 in 1,000 did: the first two jurors both collude one time in 12, and a cheat
that is dropped is back within seconds. In a small network the ration of 32 keys an epoch hardly binds. And 4 to 7% of all queries failed, since a cheat's text had been shown before its check.

| Option | Why not, or why |
|---|---|
| A lead of three throughout | Half as many readers again, for 90 minutes. It leaves the failures |
| A smaller ration while cheats are being convicted | Anyone could then shut out newcomers more cheaply, and keys can be admitted beforehand |
| **A held answer's lead for a key's first 200 answers** | Chosen. Under one wrong answer for each 200 right ones is again a bound by work, at any load |
| Keep back all text of new keys | Honest newcomers would put a whole answer's time on 2% of first tokens (computed), and so set the 99th percentile |
| **Keep it back while uninvited hosts are convicted at a tenth of the members in five minutes** | Chosen. A large network's ration can't sustain that, and there cheats fail about 1 query in 500 (computed) |

## The check

`experiments/audits/new_keys.py`, on simulated nodes with 8 gateways, one seed each. 15% of the members are jurors who pass the cheats, and as many again are uninvited cheats. At night all of those stay, and
most honest members are gone. Prompts have 1,000 new tokens and answers 300, at the peak's rate for each host unless a share is given.

| Cheats that start at once | Members present | Keys put out | Answers | Wrong | Failed queries |
|---|---|---|---|---|---|
| Sampled at 10%, as in 0.4.0 | 20 of 20 | 26 | 7,204 | 416 | 0 |
| | 9 of 20 | 21 | 3,793 | 347 | 3 |
| A lead of two | 20 | 44 | 8,685 | 0 | 383 |
| | 9 | 44 | 4,408 | 18 | 332 |
| | 9, at a quarter of the load | 106 | 3,333 | 24 | 272 |
| **As built** | 20 | 43 | 7,164 | **0** | 35 |
| | 20, at a quarter | 75 | 4,590 | **0** | 10 |
| | 9 | 43 | 4,657 | **0** | 64 |
| | 9, at a quarter | 75 | 2,376 | **0** | 5 |

The rows with a lead of two are from before that lead rose at night. A cheat that waits without serving stays new, and so is in the last rows.

Cheats that serve honestly until their key is old were run through the real 3,600 answers, until they were out again. Questions were short until then.

| Members present, and cheats | Minutes until out | Answers | Wrong | In 1,000 |
|---|---|---|---|---|
| 10 of 10, and 1 | 105 | 46,217 | 4 | 0.09 |
| 14 of 14, and 2, with a lead of two throughout | 135 | 86,274 | 12 | 0.14 |
| 5 of 10, and 1 | 145 | 35,225 | 31 | 0.88 |

Those are four keys, so luck weighs much. The 47 sampled keys above spoilt 16.0 each by day and 16.5 at night, which would make these rows 0.35, 0.37 and 0.47. One key can spoil far more than the mean,
and a cheat can save old keys and spend them together. So the bound is on a key's whole life, and not on each hour. No run had a jury drawn from a larger pool.

A tester, a model, repeated this on new seeds. Its first five patient keys spoilt only 11 answers between them. They began to cheat before gateways had learnt of their age, and so were still being checked. The
table above has that flaw. The lab's cheat now waits two leases.

| Cheats | Members present | Runs | Keys put out | Answers | Wrong in 1,000 | The worst run |
|---|---|---|---|---|---|---|
| Start at once | 20 or 9 of 20 | 3 | 231 | 22,227 | 0 | 0 |
| Wait until old | 10 of 10 | 3 | 3 | 140,729 | 0.20 | 0.27 |
| Wait until old | 5 of 10 | 7 | 7 | 247,114 | 0.47 | 1.73 |

Those that start at once also failed 2.2 queries in 1,000, as `answer_disproved`. Another 50 keys that were born old spoilt 14.8 each by day, and 19.5 at night.

### A cheat that adds load

A juror vouches for as many answers as it gave itself, and can't tell who asked for those. So a cheat can fill a quiet network with queries of its own until its key is old. A second tester, a model, ran that
with `--load 0.25 --own-load 0.75` and one cheat. The answers are those of other users.

| Members present | Runs | Minutes until out | Answers | Wrong | In 1,000 | The worst run |
|---|---|---|---|---|---|---|
| 7 of 7 | 4 | 136 to 138 | 43,333 | 38 | 0.88 | 1.91 |
| 5 of 10 | 4 | 145 to 157 | 36,091 | 55 | 1.52 | 3.49 |

These eight keys spoilt 12 each. At the usual 16, the rows would be 1.5 and 1.8, and the bound on ageing allows 2.7 (computed). So the aim holds of all answers, but not of other users' alone.

### A spent key costs time

We first found no rule against that, since we looked only at how a key ages. But a cheat can make up answers, and not time, and every key that it spends shows on the ledger.

| Option | Why not, or why |
|---|---|
| Discount the cheat's queries | Nothing that leaves a gateway names it |
| Slower ageing, or more audits of old keys | Every honest host pays, with no cheat about. Holding the aim at a tenth of the load takes 10 hours, or most answers audited |
| A gateway that catches an old key checks its own next 10,000 answers | Few gateways have so many, so each would still lose its first |
| A spent key's place to age in stays empty | A cheat ages a stock for weeks first, and spends one key after another |
| All old keys are checked for a day | In a large network one faulty machine a day would make that for ever |
| **All old keys are checked for a week divided by the members present** | Chosen. It costs nothing until an old key gives wrong answers, and a stock is no use |

**The bound (computed).** In that time the members give 40,320 answers at a tenth of the peak's load, and the key spoilt up to 20: 0.5 in 1,000. A cheat can also spend a young key each epoch in each place, of
whose answers colluders pass up to 1 in 24: 0.2 more among five members. Keys that are spent together add their times, up to two days. Past that they get only the seconds until the first verdict, under 0.1 if those are 15.
That makes 0.8 at a tenth of the load and under 0.4 at a quarter, where the same sum gave over 8 and 3. No rule that ever samples a key holds at every load, as [the known issues](../docs/known-issues.md#wrong-answers) show.
The first key spoils as many as before, so the runs above, which end with it, are unchanged.

**Measured.** On the ledger's own code, with seven members, a cheat that ages keys at the peak's pace spent 44 in three days, and now spends 3. At 20 answers a key and a tenth of the load, that is 7.3 and 0.5 in 1,000.
That is a test in `tests/ledger/test_ageing.py`. A whole simulated network is too slow to run for days. One ran the night above for 310 minutes, with `--go-on --seed 41` and the first draft of the rule. Its first key spoilt 24 either way. The second spoilt 7 without the rule, and none with it.

**Our first draft went by verdicts.** But a cheat whose friends hear of its case can leave, and at night too few are left to condemn one who is away. It can also be suspended for silence first, or have its operator banned through a free key.
So the rule goes by findings that would suspend a host that is present, and by any drop.

**Cost.** Honest keys age as fast as before, and go on ageing meanwhile. While the term lasts they cost what young keys do, and a cheat can keep that up, with one key for each term.

## What it costs

| An honest host's answer | Readers by day | Its ending waits, p50 and p99 | For how long, at the peak |
|---|---|---|---|
| New key | 6 | 2.8 and 7.6 s | 20 to 30 minutes, since jurors speak an epoch late |
| Young key | 2 | 0.9 and 4.1 s | Until about two hours |
| Old key | 0.1 | Not at all | |

- No query failed among honest newcomers, in 19,113 answers of which 2,476 were theirs. Their text streams, so first tokens wait only for the jurors' added load.
- With a seventh of the answers from new keys, jurors read 0.87 transcripts an answer, and with an eighth from young keys 0.28. Members alone cause 0.025.
- While cheats cycle in a small network, a query that draws one starts over, about 10 s later. On the night run at full load, p99 of that wait was 27 s, since each conviction brings in every juror.
- Where over 15% as many keys are young as there are members, they queue to age. Six members age one key at a time. Inviting a host is the cure.
- An uninvited host is of no use to a gateway whose jurors are behind, or too few, until its key is old.
