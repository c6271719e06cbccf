*Over 318 relays, its 151 seats and their figures are replaced by [a committee of up to 253](nights-at-ten-times.md).*

# The committee at night

**Problem.** Colluders are 15% of the peak and never sleep. The list of relays could shrink until they were just under a third of it, and a lot of 151 then
[gave them a third](bugs/colluders-hold-a-third-at-night.md) in up to a quarter of the epochs. The aim is once in a million.

| Option | Result |
|---|---|
| The committee grows without limit | A thousand relays need up to 451 seats, and 3,000 need 922. Consensus has been run with 151. |
| Keep the sitting committee, less those who left | Not built. Only honest relays leave, so the rest are as bad a sample as a new draw, and smaller. |
| Keep it whole, with empty seats | Not built. It halts once a third of its seats sleep, as the next option does, and needs a rule for when to draw again. |
| **The list stays long enough for a safe draw** | Kept. The list had a least length already, so only its formula changes. |

So a committee grows from `committee_seats` up to 151, to the first size at which the draw is safe, and the list never shrinks so far that 151 would be
unsafe. Relays that go beyond that stay listed, are drawn, and in the end halt the ledger. The odds are an exact hypergeometric tail in integers, with 16% of
the peak for colluders, since the peak fades overnight.

| Peak | Up to 318 | 400 | 500 | 1,000 | 3,000 |
|---|---|---|---|---|---|
| Shortest safe list, as a share of the peak | 48%, as in 0.4.0 | 70% | 76% | 84% | 89% |

Three other ways led to a small or skewed committee, and are closed:

- The draw is from the relays that were frozen an epoch ago, so the least length counts only those.
- Once a sixth of the seats had left, the committee went on without them. Now other relays take those seats.
- A relay without a seat that had missed a renewal was passed over. With a committee that had just grown, that gave colluders 15 of 44 seats. It is now passed over only if they can't be a third of the rest.

If the list is too short all the same, after an expulsion or an upgrade at night, seats go by [lasting lots](seats-by-tree.md), so that there is one draw and not one each epoch.

## Cost

`experiments/committee/nights.py` plays one day on the real state machine. Each cell has the hours halted, and the worst chance that a draw gave the colluders.

| Peak | Up at midnight | 0.4.0 | Now |
|---|---|---|---|
| 100 | 50% | 0 h, none | The same |
| 100 | 40% | 2.5 h, none | The same |
| 300 | 50% | 0 h, none | The same |
| 300 | 40% | 1.5 h, none | The same |
| 400 | 60% | 0 h, 1 in 70,000 | 0 h, 1 in 11 million |
| 400 | 50% | 0 h, 1 in 12,000 | 0 h, 1 in 11 million |
| 400 | 40% | 3.8 h, 1 in 36,000 | 5.2 h, 1 in 31 million |
| 1,000 | 70% | 0 h, 1 in 23,000 | 0 h, 1 in 7 million |
| 1,000 | 60% | 0 h, 1 in 380 | 1.8 h, 1 in 7 million |
| 1,000 | 50% | 0 h, 1 in 135 | 6.5 h, 1 in 7 million |
| 1,000 | 40% | 2.8 h, 1 in 180 | 8.5 h, 1 in 7 million |

Up to 318 relays nothing changes, and the design's peak has 300. Larger networks need relays that stay up at night. No consensus ran under this model, and each cell is one seed.
The longest calculation, for 30,000 relays, takes 44 ms, and is cached until the peak changes.
