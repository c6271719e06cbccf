# A conversation's readers are fixed when they are drawn

*In part replaced: since [two sides](two-sides.md) the count of draws is kept only in memory, and [one pool](one-pool.md) judges every model.*

## The problem

A conversation [kept its order of readers](circles.md), but the order followed the roster. Each step kept the odds of 1 in 25,000, and each change of the circle was a further try (K15).
Colluders know which of them read a conversation, so the tries are not even independent. They can keep what they have won, and play again for the rest.

## The rule

- When an order is drawn, its first 90 are noted as the conversation's **line-up**. Whoever comes later is asked after them.
- A member who has gone counts against the lead, as a silent one does. So each departure from the circle brings in two readers.
- The line-up's own lead is counted with the writer as a colluder in its place, so the choice of writer is no further try.
- The order is drawn anew when over a sixth of the line-up has gone, when its pool has grown by half, or when a jury has overruled it.
- The first draw may spend half of the odds, and a later draw *n* half of 1 / (*n* (*n* + 1)). That leaves a quarter.
- That quarter is for gateways with no record of the earlier draws. One that takes a conversation up after *k* answers has 1 / (*k* (*k* + 1)) of it, for all of its own draws.

Whatever colluders do after a draw, they can pass a step only if they could have passed one at that moment. Under 40 members they are fewer than any lead, so there the order still follows the roster.

## What we measured

`experiments/audits/long_conversations.py` gives these. The odds are exact, for 100 draws, with colluders at 15% of the peak and no honest juror heard. At the peak's churn a day takes about 12 draws.

| Present, of the peak | Lead of draw 1 | 2 | 12 | 100 | Any step is forged, one in |
|---|---|---|---|---|---|
| 80 of 80 | 6 | 7 | 8 | 10 | 57,400 |
| 200 of 200 | 7 | 8 | 10 | 12 | 89,200 |
| 86 of 200 | 12 | 13 | 16 | 18 | 54,800 |
| 3,000 of 3,000 | 7 | 9 | 11 | 13 | 45,000 |
| 1,800 of 3,000 | 10 | 12 | 15 | 18 | 48,900 |
| 1,200 of 3,000 | 20 | 23 | 28 | 34 | 46,700 |

A writer from the circle counts as one of that lead, so a new conversation with tools usually has the readers that it had.

On the real ledger, order and pass rule, 15 of 100 members attacked 20 conversations, for 24 rounds each.

| In each round, colluders | Conversations taken, with 0.5.0's rule | Now |
|---|---|---|
| Replace their hosts that don't read it | 6 | 0 |
| Knock off its honest readers, whom newcomers replace | 16 | 0 |

On 60 simulated whole hosts, nine of the lab's cheats forged, boasted and vouched, while 24 agents took 30 steps each, and an honest host left at every step. With either rule 648 calls were right and none forged,
and 72 were refused as `no_jury`. Hearings rose from 4,545 to 5,802. On real processes, with six such cheats among 42 and no churn, 120 of 120 first calls were right, and four cheats were banned. So few calls can't measure the bound.

## Other options

| Option | Why not |
|---|---|
| Keep the order, and add a pass as changes add up, about one a day | That allows for independent tries. Colluders who keep their winnings need only about seven changes |
| Add a pass for every change, newcomers included | It is as safe. But a newcomer would then read the conversation, and its pass would be worth nothing |
| Ask newcomers last, and forget those who left | Colluders are the ones who stay, and would pass 1 in 560 after eight hours |
| Never draw again | Once half have gone, after seven hours, no honest answer passes. Silent colluders get a veto much sooner |
| With no record, count each earlier answer as one draw | It saves about one reader. But a step can take several draws, and two gateways would then spend the same share |
| Draw again at every change | Seven new readers for each, in place of two |

## What it costs

- From 40 members on, a departure from the circle brings two new readers, not one. An arrival brings none, where it brought one. Until the next draw, each step has a reader more for each departure,
  so colluders can be in over 81% of such circles.
- A new draw has a whole new circle read the conversation, and one step waits for that. A day's conversation has about 150 readers in a large network, where it had about 40 (estimated). Colluders read nearly all of either.
- A conversation without tools has its writer outside the circle, and needs one reader more at some sizes, such as 200.
- Answers that the gateway has no record of need a higher lead, and so do made-up examples, which look the same. After 1, 10 or 100 of them it is 8, 10 or 12 among 200 members, and 9, 11 or 14 among 3,000, where it was 7.

## What is left

A gateway forgets a conversation's order when it restarts, or after an hour's silence. The count of draws stays for a week in its [record of readers](who-has-read.md), so the next draw gets only its share.
Without that record, the prompt is all that shows a conversation's age. If its client also drops old turns, it is the very request that a younger conversation would send, so no rule can give it a smaller share.
Where models divide the jurors, the odds rest on [a guess at each pool's colluders](bugs/colluders-capture-one-models-juries.md#held-answers).
