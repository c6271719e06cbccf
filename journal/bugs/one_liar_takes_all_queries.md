# One lying juror drew in every query

Status: partly fixed

Script: `one_liar_takes_all_queries`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** Among five people who each run a relay and a host, a juror that failed everything had the other four
hosts shunned, and read every prompt.

**Cause.** Two of a host's four jurors carry the query, so two may hear it. One fail against one pass counted as an
accusation, and two findings can't unseat the liar.

**Fix.** Only a case that ends as failed shuns its host. A tie puts it on [probation](../every-case-ends.md). The tester
proposed to treat it as merely unchecked, which would free a cheat with one friendly juror. Probation alone had a flaw
too: the liar ties half of the checks that follow, and each would have failed an answer that was already shown. So a
host that a juror has spoken against has its text kept back, and the query starts over unseen.

**Test.** `test_one_lying_juror_among_five_people_who_runs_an_entry_draws_in_few_queries_and_costs_no_answer`. In the script the liar
answers 31 of 100, where its share is 20, and all four honest hosts are used.

**Cost.** Those answers don't stream. With two readers the liar still can't be unseated, and it gains a share of the
queries that start over. Answers that were already streaming [could still fail](one_lying_juror_fails_plain_answers.md).

**It returned with [the two sides](../two-sides.md).** Five people now have two entries, whose owners never read. That
leaves a writer and two jurors, so the liar ties every check of an honest host, and no pass ever ends its probation.

| Five people, where the liar reads | 0.6.0 | `677656a7` |
|---|---|---|
| Its share of 100 plain answers, in three simulated networks | 24, 30, 37 | 100, 100, 100 |
| Its share of 10 tool calls in each | 3, 1, 4 | 10, 10, 10 |
| Its share in one run of the script | 39 | 100 |

No query failed, and among six people it wrote at most 24 of 100. The test missed it, because its seed made the liar an
entry's owner.

## Deadlocks

Of three readers, one speaks against both others, who pass each other. That is what one liar looks like, and also what two cheats look like.
So a gateway can't serve from the two, and must not serve from the third alone.

**Rule.** Doubts that no verdict settles may take at most half of a model's writers out of use. Beyond that the gateway refuses, and names the juror and the remedies.
A doubted host counts if it has too few readers, or if all its readers split over a second answer. `audit/deadlocks.py` has the rule.

| Option | Why not |
|---|---|
| One entry for five people | It leaves three jurors, but refuses every query while that person is off |
| Pass a tie, or leave out a juror who doubts most hosts | Either frees a cheat with one friend |
| Fail a query whose check ties, and ask no other host | Clients ask again, so the liar still writes all that completes |
| Let no one write who has doubted a host that is still on probation | A cheat's doubtful answer would put its honest jurors out of use |
| Ask only doubted hosts while they are most | Nothing completes, but the liar reads each prompt as their juror |
| Count every doubted host | A few requests that all jurors doubt would stop a club's service |

A tie stands for ten minutes, since honest jurors can differ by chance, or until there is a new reader. Only members count, by operator, so strangers and fleets can't bring on a refusal.

**Cost.** One liar can now stop a gateway's service among five people, where it read everything unseen. In two simulated networks, 11 of 300 queries over 14 minutes reached any host, and it wrote 5.
After `expel`, two readers are left, who can't clear each other. At first the gateway then had to be restarted.

**Left.** A liar that doubts only one of the two stays within the rule. It writes half of the answers, where its share is a third, and reads the doubted host's as a juror.
A lower limit would let one cheat with a friend stop the service.

**Tests.** `test_one_lying_juror_among_five_people_draws_in_few_queries_and_is_named` and the three after it. `test_a_juror_that_lies_about_one_host_of_five_writes_only_its_share` is expected to fail.

## A tester's attempt

The tester was a model. All runs were simulated.

**An expulsion now ends a deadlock.** A doubt keeps the operators who are behind it, and counts only while one of them is not expelled. The host stays on probation, as one that is merely unchecked.
A doubter who only leaves, or loses its seat, lifts nothing, or a cheat could wait for that.

**A silent juror got round the rule,** since a tie took two findings. Among five people, one that graded nothing had both other hosts doubted after four tool calls. It then wrote all 24 plain answers of 40 that completed, and the rest ran out their deadlines.
Now one juror's silence, where all others pass, is a tie. It wrote 2 of the 40, and the last 34 were refused with its name. The silence of several, or an absence, still isn't one.

At a query every 2 s, overdue cases kept the others out of use first, so it still wrote nearly all answers for about 110 s. [That is closed below](#silence-costs-the-juror-too).
The cost is that an honest juror which gives no finding for two minutes brings refusals too: 6 of 110 queries in one run, though a tie can stand for ten minutes. Pauses of 20 and 120 s, and a silence of 40 s, brought none.

| With every answer audited | Result |
|---|---|
| Six or seven people, and one reader who fails, doubts or ignores everything, in twelve runs | No refusal, and no host left doubted. It wrote 10 to 23 of the last 80 |
| 8, 10 or 12 present of a peak of 20, 16 or 20 of 40, or all of 20. The 15% doubt everything | No refusal. They wrote their share |
| 7 present of 20, the fewest that stay open | **All of the last 300 were refused.** No check is safe enough there to lift a doubt. It is an expected failure |

By reading, a plain answer's pass releases nothing that is held. Not tried: a liar that makes itself look absent to jurors' messages alone.

## Silence costs the juror too

An overdue case kept its host out of use, but not the juror who held it up. Now, if all other readers have passed the answer, that juror's operator writes nothing for as long as the host doesn't.
With three readers or more, the others decide the case, so the rule all but never applies there.

Each figure is one simulated run among five people, with every answer audited and a query every 2 s. 0.6.0 had a fourth reader, so both leaks came with the two sides.
In one of its three networks the juror's host wrote nothing at all.

| The juror wrote | 0.6.0 | Before | Now |
|---|---|---|---|
| Of 50, if it grades nothing | 16, 0, 19 | 41, 39, 40 | 2, 3, 3 |
| ... and so many failed | 0 | 2, 1, 4 | 39, 36, 40 |
| Of 100, if it doubts one host's answers | 38, 0, 30 | 41, 48, 54 | The same |

**Cost.** A silent juror now stops the service at once, and not after two minutes. Until the tie, the refusal doesn't name it, and a quarter of the failed queries run out their deadlines.
For honest clubs we ran 100 queries on two other seeds: plain ones, audited ones, and half tool calls. Nothing changed in calm, with one juror 5 or 40 times slower, or with one paused for 20 s.
One that wrote answers but graded none for 40 s brought 0, 11 and 15 refusals, where there were none.

**The liar about one host stays.** The same rule for doubts would leave only the third reader to write. If the doubt is true, that one is the cheat's friend, and would write every answer.
Half is what one of two usable writers gets, so only a sixth person lowers it.

**Test.** `test_one_silent_juror_among_five_people_writes_only_its_share_of_a_steady_load`.

## The deepest night

Seven are present of 20, three of them doubt everything, and every answer is audited. Each row is one simulated run, on the test's seed.

| | Queries counted | Colluders wrote | Honest hosts wrote | Refused or failed |
|---|---|---|---|---|
| `06cc766c`, before the rule | The last 150 of 300 | 146 | 0 | 4 |
| With the rule | The last 50 of 100 | 0 | 0 | 50 |
| Tried: a host that no more than 15% of the peak have doubted is merely unchecked | The last 50 of 100 | 24 | 5 | 21 |

So the refusal replaced a leak, and no service that was sound. The ledger stays open, and a gateway with no such doubts is served.

The attempt lost. An honest host's six jurors are three and three, so its lesser check mostly ends undecided, and colluders still wrote 24 of the 29 answers that completed.
It would also ease the check of a cheat that only three honest jurors have read. Three doubters beside four honest hosts look just like three honest ones beside four cheats, unless the gateway trusts the 15% to the last seat.
A rule that did would have to hear every juror on each answer, and pass on a tie. That was not built.

## One tie among three

Among five people three may read, so a liar that kept one other from passing wrote half of the answers. We had feared that refusing for one tie would let one liar stop the service. But its silence already did, so nothing was being protected.
With three readers, one standing tie now refuses, and names the juror. In the test's 40 queries the liar gets under a third, where it wrote half.

**Cost.** One liar, or one honest disagreement that repeats, stops such a gateway for ten minutes at a time. That also goes for a club of six while one is off. `test_one_lying_juror_among_five_people_stops_no_service` is expected to fail.

A gateway also used to report itself ready while such a deadlock refused all its queries, which a reading of the design found. `/health` and `status` now give the same refusal.
