# Two models, one pool

Replaced by [one pool for every model](one-pool.md). This page tells of commit `25a1af8b`.

## The problem

With several models, each member judged one, by a lasting lot. Colluders can [gather in one pool](bugs/colluders-fill-one-models-pool.md) by replacing the guests that others drew, so the lead allows for that.
The price is paid even where they haven't: [a veto at night](bugs/silent-colluders-veto-in-a-divided-pool.md), and so many readers that colluders are in over 81% of circles by day.

## The rule

While a network has at most two models, every member judges both. Any member could already be asked to load two: the one that it serves, and the one that it drew.
With three or more, nothing has changed, and both bugs are open.

**Why it is safe.** Each pool is then the list that a network of one model has, and the mark takes all colluders, 15% of the peak, to be in it. So the odds are [one model's](circles.md#the-odds).
Neither a lot nor the model that a host serves enters them. A colluder who leaves is still counted, and a juror who abstains keeps its place and counts against the lead.
An epoch that was drawn divided stays so: the first state, which stored blocks build on, an earlier release's last, and one in which a third model retires. Its mark is at least what it was.

## What we measured

`experiments/audits/pools.py --members 200 --models 2 3 4 --present 100 60 50 43` runs the real ledger and pass rule. Colluders are 300 random sets, or have gathered. In brackets are 400 members.
"Withheld" is the share of honest answers that don't pass while they are silent. The odds are the worst of the four hours, with none spared.

| Models | Pools | Colluders | Lead by day | In circles by day | Withheld, 50% present | Withheld, 43% present | Forgeries, one in |
|---|---|---|---|---|---|---|---|
| 2 | Divided | By lot | 10 (10) | 84% (83%) | 1% (1%) | 53% (0%) | Over a million |
| 2 | Divided | Gathered | 9 (10) | 96% (97%) | 0% (98%) | 0% (100%) | 25,900 (27,400) |
| **2** | **Whole** | **Either** | **6 (7)** | **75% (79%)** | **0% (0%)** | **0% (0.3%)** | **36,700 (37,800)** |
| 3 | Divided | By lot | 15 (13) | 93% (90%) | 23% (1%) | 62% (46%) | Over a million |
| 3 | Divided | Gathered | 11 (13) | 99.5% (99.8%) | 100% (100%) | 100% (100%) | 40,000 (28,800) |
| 4 | Divided | By lot | 19 (18) | 97% (96%) | 18% (12%) | 65% (82%) | Over a million |
| 4 | Divided | Gathered | 14 (16) | 100% (100%) | 100% (100%) | 100% (100%) | 30,600 (36,100) |

Over a day with quiet nights and fast growth, two models' worst hour was 1 in 25,604 from 100 members, and 1 in 26,629 from 200. When a pool in which colluders had gathered became whole,
the worst of its open epochs was 1 in 25,935. None of that ran on real processes.

A tester, a model, ran 18 real hosts with juries of seven and the stand-in. No query of 644 failed while founders added a second model and a third, and retired one.
Nor did any of 240 after a network of two models that 0.4.0 had made was killed and resumed. It found [one bug](bugs/a-sample-of-two-models-had-no-margin.md) by reading.

## Options for three models or more

**A wrong guess.** We took the bound for loose, since it almost never lets random colluders forge. But gathered ones come close to 1 in 25,000 in every row. And with four models and half of 200 present,
they are 30 of their pool's 49. No mark both stops a majority's forgeries and passes answers without it. So the cure must change who judges, and not the mark.

| Option | Why not |
|---|---|
| Everyone judges every model | Run: three and four models then have the figures of the row in bold, and the bound could go. But every volunteer must hold all weights in memory, for up to 64 models. With 25%, 35% and 45% of 200 abstaining, only 197, 160 and 59 hosts could be served. It is `MODELS_HELD`, which the script varies |
| Each member judges two by lot | Run by a tester at 200 members, with `divide` taking each lot's first two. With three models nothing is withheld, and colluders are in 78% of circles by lot, or 85% if gathered. Four are as two divided ones were. So it nearly cures three, but a third of those members would hold three models |
| Bound a pool's colluders by the lot alone | Gathered colluders [passed 83% of forgeries](bugs/colluders-fill-one-models-pool.md) with four models |
| Draw the lots anew each epoch | By argument: absent members keep seats, so colluders can have 2.5 times their share, and wake those whom one pool drew. Everyone would fetch every model, and no circle would outlast an epoch |
| Give a guest its inviter's lot, or its operator's | By argument: colluders choose the inviter, and operators' keys are free |
| Count those who have left, as a sign of gathering | By argument: honest churn is 10% an hour, which hides them |
| Add a model's own hosts to its pool | By argument: all colluders can serve that model, which gathers them at no cost |

## What it costs

- With two models and many members, all now fetch and load the second model, where half did. That memory comes out of `memory_gb`. Up to 46 members, all did already.
- Those who lack it abstain while they fetch it, from the first epoch after the upgrade. They are a quarter of the pool if hosts serve the two evenly, and nearly half for a rare model,
  most of whose hosts are then not served until the downloads end.
- A member whose own model is retired judges both of those that are left, so it holds three until its owner moves it.
- An epoch's record lists each member twice. Its changes travel as differences.
- It adds no wait. A held answer has three or four readers fewer by day.
