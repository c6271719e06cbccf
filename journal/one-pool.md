# One pool judges every model

## The problem

In 0.6.0 (commit `25a1af8b`), a model that over a quarter of members lacked had [its jurors by lot](models-that-most-hold.md). Colluders could replace the guests whom the lot sent elsewhere, and so gather there.
They then [kept its cheats listed](bugs/colluders-capture-one-models-juries.md), had [a veto on held answers](bugs/silent-colluders-veto-in-a-divided-pool.md), and passed forgeries once its honest jurors had been away for days.
Three releases had patched the mark for that, with a bound on how many had gathered. A divided pool fails open, and a whole one fails closed.

A study simulated 200 members, four models and 30 gathered colluders. Honest jurors stopped 0 of 10 cheats in a divided pool, and 10 of 10 in a whole one. All of them held the model.

## The rule

Every member judges every model. For each model, a member that lacks it counts as absent.

So a model that few hold is a network at night, and needs no rules of its own. It is refused where that network would be, and its thresholds assume that all colluders hold it. A seeded test checks
that a jury is the same whether some members abstain or leave. Colluders gain nothing by abstaining that they couldn't by leaving, and by holding every model they gain what they have by never sleeping.

## What we measured

`experiments/audits/pools.py --present 100 50 --lacking 0 14 25 33 45 55 65` runs the real ledger with 200 members and four models, and ran on both releases. All 30 colluders hold the model. Each cell has 0.6.0 first.
"Kept" is the share of cheats that are served, and whose honest jurors can't suspend them in an epoch, over ten epochs. "Withheld" is the share of honest held answers that fail while colluders are silent.

| Lack it | Present | Cheats served | Kept | Lead | Withheld | Forgeries now, 1 in |
|---|---|---|---|---|---|---|
| None | All | All, all | 0, 0 | 6, 6 | 0, 0 | 79,700 |
| 14% | All | All, all | 2%, **0** | 6, 6 | 0, 0 | 27,700 |
| 25% | All | All, all | 44%, **0** | 7, 7 | 0, 0 | 57,300 |
| 33% | All | 91%, all | 91%, **0** | 29, 8 | All, **0** | 110,800 |
| 45% | All | 12%, all | 12%, **0** | Refused, 9 | **0** | 63,500 |
| 55% | All | None, all | 0, 3% | Refused, 11 | **0** | 74,000 |
| 65% | All | None, none | | Refused | | |
| None | Half | All, all | 1%, 1% | 10, 10 | 0, 0 | 82,200 |
| 14% | Half | All, all | 72%, **5%** | 11, 11 | 0, 0 | 31,000 |
| 25% | Half | All, all | 94%, **14%** | 28, 12 | All, **0** | 51,400 |
| 33% or 45% | Half | All, **none** | All, **0** | Refused now | | |

Each epoch draws a new jury, so a cheat that is kept in one is seldom kept in the next. Colluders who are nearly two fifths of those who hold the model still delay verdicts, as on any deep night.

**A wrong guess: a whole pool is enough.** Our first design was only never to divide. Members who lacked a model would have kept their seats on its juries without a vote, as in 0.6.0. The rows for 14%, and for 25% by day,
are such whole pools: up to 72% of cheats were kept. A host was served if 60% of its jury could vote, colluders among them, and then took 60% to suspend. Passing over those who lack the model is what cures that.
It also serves models that about half of the members lack, which had no jury.

## A long outage

**A second wrong guess** was that one pool would end the forgeries of a long outage. The lead allows for colluders who are 15% of the peak, and the peak began to fade after two days.
With 100 honest members away and 30 colluders staying, the odds of a forgery were these, with any number of models:

| The peak is at least that of | After 2 days | 4 | 7 | 10 | 14 |
|---|---|---|---|---|---|
| Today and yesterday | 1 in 20,550 | 5,463 | 1,541 | 460 | 460 |
| The last week | 82,201 | 82,201 | 82,201 | 5,463 | 1,541 |
| **The last week, and for held answers the highest ever** | **82,201** | **82,201** | **82,201** | **82,201** | **82,201** |

A week also covers a network that is busy only on some days. But any span only moves the day on which forgeries begin to pass. An outage and a network that has shrunk have the same members present,
so no count can tell them apart, and only people can. A peak that never fades would refuse every query of a network that shrinks to a third, and ask for witnesses who have long gone.

So the roster keeps both. Closing, verdicts and witnesses go by the peak that fades. Held answers go by the highest, which only the founders' `shrink` lowers. After four weeks the odds above were still 1 in 82,201, with a lead of 10.
With 76 of the 200 present the lead was 13. With 75, held answers were refused, with the vote named, and plain ones went on.
That leaves [cheats who stay listed after a long decline](bugs/colluders-outlast-a-long-decline.md).

The peak stood still only while every model was refused. It now does while any is, or waiting would hand a rare model to those who hold it. A test keeps one refused for four weeks.

## Networks that were divided

An epoch's record lists the pool under each model, and stored blocks build on those lists. So the format stays, and a reader takes their union. That needs no migration: open epochs, a block that was
voted on before the upgrade, and the first state all have one pool at once. The first state is still listed by lot, in 16 lines that decide no jury. Its digest matched 0.6.0's for ten sizes, of up to 20 models.

`tests/release/test_divided.py` resumes stores that 0.6.0 made, with 24 hosts and four models, stopped at twelve moments of three blocks.

On real processes, 0.6.0 ran ten hosts with juries of four, two stand-ins, and a small real model that only two hosts had. All three pools were divided. It was killed, and served again under this rule 14 s later.
Each stand-in then had ten jurors, where it had five. Every host had tried to load both of the models that it didn't serve. `status` named the real one as refused, with the vote to retire it, and stopped once that carried.
No model of a useful size was tried.

These earlier bugs' scripts hold: `model_change_closes_for_good`, `retiring_one_model_closes_the_other`, `retired_model_blocks_hosts`, `old_admission_verifies_a_new_model`, `new_model_and_a_power_cut_halt_the_ledger`,
`served_with_an_empty_jury`, `pending_jurors_jam_the_jury` and `colluders_serve_alone_after_growth`. In `abstainers_leave_a_cheat_no_jury` the model is now served, and its cheat was suspended after three answers.
That script's set-up wanted a juror's fail, and theirs were blunders, so we adapted it to take the verdict.

## What a tester tried

A tester, a model, read the change and tried to break it.

| Tried | Result |
|---|---|
| 760 random states that the code of 0.3.0 to 0.6.0 stored, 362 of them divided. Each got six more blocks of random transactions, halts or recoveries, on two relays | The relays and a follower agreed, and no assertion failed |
| 7,680 random blocks in networks of 0 to 20 hosts, with juries of 1 to 45, epochs of a second to 11 days, and every model retired at times. Juries, marks and a case's stages were computed on those rosters | No assertion failed |
| Colluders who are 30 of the 48 who hold a refused model fail its honest hosts for three weeks | None was suspended |
| Real processes with two stand-ins: an upgrade from 0.6.0, an alias just after `add-model`, a closure and `shrink` | The alias no longer answered for the new name, and the vote reopened the network |
| Real processes: two hosts of 22 serve junk, and vouch for each other | Both were dropped |
| Half of the honest stay away for weeks | Forgeries passed too often, which the highest peak has ended. [Cheats can still stay listed](bugs/colluders-outlast-a-long-decline.md) |

The highest peak also ran on real processes, with days cut to seconds. Of 22 members, six were left. Plain answers went on, tool calls were refused with the vote named, and they resumed once it had carried.

A second tester, also a model, tried the highest peak. The stored data of every release still opened. A crowd of twice the size that came and went stopped no held answer by day, among 6 to 100 members.
But it narrows the night until the vote: 100 members then need 76 present, and not 41, and 20 need 14, and not 9. While held answers are refused, [three colluders could take all plain queries](bugs/doubts-put-hosts-out-of-use-after-a-decline.md).

## Other options

| Option | Why not |
|---|---|
| Wider pools, a higher count, or whoever holds a model joins its pool | [Built for 0.6.0](bugs/colluders-capture-one-models-juries.md). Gathered colluders kept 97 to 100% of cheats at night |
| Refuse held answers where a divided pool needs over seven passes | [Built for 0.5.0](models-that-most-hold.md#against-040-and-why-we-dont-refuse). Colluders could divide a pool by abstaining, and so have it refused |
| Rewrite the open epochs in the first new block | More code, and until that block gateways would judge by the divided ones |
| Take a member to lack each model until it has loaded it | By argument: every restart would cost two changes of the roster, and a power cut 15 s of refusals. A member has 60 s to load one that it hasn't said it lacks |

## What it costs

- A model that three fifths of the usual members lack is refused, by day too, and one that many lack is refused for longer at night. It needs its own network. The vote to add one warns of that.
- Every member fetches and loads every model that fits within `disk_gb` and `memory_gb`. In networks of over 46 members, it used to take a third model only with twice that room.
  It loads them one at a time, the most widely held first, so that members who are short of room hold the same ones. None displaces another.
- While a model is refused for want of jurors, the peak doesn't fade. A network that shrinks meanwhile may need `retire-model` or `shrink`.
- A network that has really halved asks ten jurors for a held answer, and not six, until its founders vote. One that has lost two thirds, and its founders too, serves only plain answers.
- A reader needs the weights, so colluders are in 84% of circles if a quarter lack the model, and 97% if 45% do. That [stays open](bugs/colluders-read-a-divided-pools-circles.md).
- An abstention must name up to 64 models, so a transaction may have 9 KB, and not 8.

The lot, the bound on gathered colluders, each model's share of the peak, spare models and their displacement, and writers from outside a circle's pool are deleted.
