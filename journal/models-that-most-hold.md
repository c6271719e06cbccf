# All judge the models that most hold

Replaced by [one pool for every model](one-pool.md). This page tells of commit `25a1af8b`.

## The problem

[Two models have one pool](two-models-one-pool.md). With three or more, a lot gave each member one model, and colluders could gather in its pool. They then read
[nearly all circles](bugs/colluders-read-a-divided-pools-circles.md) and had [a veto at night](bugs/silent-colluders-veto-in-a-divided-pool.md).
Having all judge every model cures both. But it stops a model whose weights two fifths of members can't hold, which would have stopped some networks of 0.4.0 at their upgrade.

## The rule

- A member holds each listed model for which it has room to spare, and abstains from the others.
- All members judge a model that at most a quarter of them lack. Any other keeps its pool by lot. So a large model can still be proposed, and costs the small ones little.
- Those who lack a model are no readers of its held answers. The mark takes them all to be honest.

A quarter is what colluders' 15% leave of a veto's two fifths. The count is of all seats, by each member's last word: among those present, colluders alone would be over a quarter at night.
A member that hasn't been seen since the epoch of the upgrade, or of the newest model, lacks all that it doesn't judge. So pools begin as they were, and widen when the downloads have ended.

## What we measured

`experiments/audits/pools.py --members 200 --models 4 --present 100 50 43 --lacking 0 14 25 33 45` runs the real ledger, order and pass rule, with 2,000 draws a cell. In brackets are 400 members.
"Withheld" is the share of honest answers that don't pass while colluders are silent. The odds are the worst hour's, with none spared. The last two rows force a whole pool, which the rule would divide.

| Pool | Lead by day | In circles by day | Withheld, 50% present | Withheld, 43% present | Hosts served by day | Forgeries, one in |
|---|---|---|---|---|---|---|
| By lot | 19 (18) | 97% (95%) | 36% (16%) | 73% (89%) | All | Over a million |
| By lot, gathered | 14 (16) | 100% (100%) | 100% (100%) | 100% (100%) | All | 30,600 (36,100) |
| **Whole** | **6 (7)** | **74% (80.5%)** | **0% (0%)** | **0% (0.6%)** | **All** | **37,100 (37,800)** |
| Whole, 14% lack it | 6 (7) | 75% (80%) | 0% (0.3%) | 0% (11%) | All | 27,700 (29,500) |
| Whole, 25% lack it | 7 (7) | 85% (84%) | 0% (7%) | 0% (61%) | 99% | 33,600 (29,900) |
| Whole, 33% lack it | 8 (8) | 91% (90%) | 0% (21%) | 0% (82%) | 94% (88%) | 29,000 (46,400) |
| Whole, 45% lack it | 9 | 96% | 100% | All, or refused | 29% | 52,800 (32,800) |

**A wrong guess.** At first those who lack a model kept their places in the order, and were only the first to be spared. But none is spared at night. With a quarter lacking and half present,
90% (82%) were withheld, which is worse than by lot. Passing them over gives the figures above. Colluders who abstain then raise the lead, but count against it no longer.

In one run on real processes, 0.4.0 made a network of 20 stand-in hosts and four models, with juries of five. It was killed, and resumed under this rule in 9 s. Hosts were made to refuse one model as a spare.
Three pools grew from 6 to 20, and that one stayed at 6 until they had room for it. All 632 queries completed, half of them tool calls. No real model's memory was tried at that scale.

## Other options

[The earlier page](two-models-one-pool.md#options-for-three-models-or-more) has the lots that we tried, and these are by argument.

| Option | Why not |
|---|---|
| Admit only two models, or only one that most hold | Networks of 0.4.0 have more, and founders could propose no large model |
| Keep weights on disk, and load them for a hearing | 5 GB take seconds, and with a fifth of conversations calling tools a juror has about a hearing a second |
| Put each newcomer in the smallest pool | Colluders would time their arrivals, and take one pool's vacancies |
| Let a model's pool be whoever holds it | All colluders would say that they do, and have the juries of a rare model |
| Divide all pools if one model is rarely held | One large model would bring both bugs to all the others |

## What is left

A reader needs the weights. If a share *h* of honest members can hold a model, colluders who all do are 15 / (15 + 85 *h*) of its possible readers. That passes the 17.5% of the design at *h* = 0.83,
and at night they are soon most. A lot can keep them out only until they have replaced the guests that it sent elsewhere. So both bugs remain for a model that many lack, and forgeries keep their odds there.
Colluders can also divide a pool by abstaining, if over a tenth of members truly lack its model, or if the guests that they hold back have that many seats.

A network of over 16 models stays divided, since an abstention names no more.

## Against 0.4.0, and why we don't refuse

A tester, a model, ran both releases' ledgers and pass rules on 200 members, with four models by lot and 2,000 draws a cell. Each cell has 0.4.0 first. The new odds of a forgery are exact.

| Colluders | Present | Conversations read | Honest answers withheld | Forgeries passed |
|---|---|---|---|---|
| By lot | 200 | 70%, **97%** | 0%, 0% | None, none |
| By lot | 86 | 96%, 100% | 0%, **73%** | 6%, under 1 in a million |
| Gathered | 200 | 98%, 100% | 0%, 0% | 64%, 1 in 74,800 |
| Gathered | 86 | 100%, 100% | 99%, 100% | All, 1 in 72,600 |

So for such a model both bugs are worse than in 0.4.0, mainly where colluders don't gather. The new lead brought that, and it is what stops the forgeries.

`experiments/audits/refusing-divided-pools.patch` refuses held answers at once where a divided pool needs over seven passes. But colluders can divide a pool. With 21 of 200 members
lacking a model, 30 colluders who abstained at an epoch's turn then had its held answers refused, with everyone present. So did 15 of 100, beside 11. Without the patch, both networks released them.
The patch would also end tool calls for any large model of a large network, so we left it out.

## What it costs

- Each further model of 8 billion parameters takes about 5 GB of disk, and as much memory and a context, on every member that has twice that to spare (computed). The default `disk_gb` allows three such beside a host's own.
  The memory comes out of the host's own cache if `memory_gb` is set. It is spent even on a model that stays divided.
- A model that a member must judge takes memory from those with more jurors, and from spare ones. They make way for one try, so one that can never fit displaces none for over a few seconds' wait and a reload.
- Files don't make way. A later model that is larger than the spare ones may find `disk_gb` used up, and `status` then says what to raise.
