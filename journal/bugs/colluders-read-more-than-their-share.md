# Colluders read more than their share

Status: partly fixed

K43 of the list for 0.5.0, and an earlier K31, known from the threat model. It has no script.

**Cause.** A query that an honest host declines goes to another, and colluders with ample hardware decline nothing. [Sharing by lot](../sharing-by-lot.md) made it worse, since more prompts miss and are declined: from 24% of queries to 29% at the peak, and from 33 to 68% at three times its load. Those who only refuse or stall now read 45% of conversations, where they read 19%.
The earlier figures are of 100 hosts and four seeds, and these of 60 and two.

**What helped.** [Spares of about equal speed now go by lot](a_flash_crowd_piles_up.md), so a claim of speed wins less. Colluders with ample hardware who hide
demand read 27 and 21% at the peak, and 58 and 60% at three times its load, on 60 hosts and two seeds.

**Why an overload stays high.** At three times the peak, prompts come to 6,000 tokens a second for each host, and honest hosts read 2,340 of them. With
two fifths cached they can serve two thirds of the queries, and less as their caches thrash (computed). The rest is read by whoever has the hardware, or refused.
In 0.3.0 hits saved hosts their time, so they had room.

| Three times the peak, 30 hosts, one seed | Colluders read | Readers a query | Completed |
|---|---|---|---|
| Before | 71% | 4.2 | 81% |
| **Spares by lot** | 60% | 3.8 | 82% |
| ... and declines stand for 6 s, not 3 | 61% | 3.7 | 83% |
| ... or a query waits after two declines, not three | 51% | 2.9 | 83% |
| ... or both, and no new reader in a race | 45% | 2.2 | 82% |

Two declines took a flash crowd's p99 from 2.4 s to 3.7, and to 6.8 on one seed, which is past its limit. Without races, each staller would cost a query its whole
patience in turn. Neither was kept.

**An earlier attempt.** We made a query stay with the first host that it drew: no spare, no race, and no turning away at doors. `routesim`, 60 hosts, two seeds, 40 s after 60 s:

| | Queries completed | Read by colluders who decline nothing, and lie as doors |
|---|---|---|
| Then | All | 28 and 30% |
| Staying | 81 to 92% | 11 and 16% |

So the excess is the price of serving the queries that a first host has no room for. Refusing a tenth or more of the peak is worse, and it was not kept. A cap on one answer's readers would likewise fail answers that
repeated faults now only delay, and was not built then.

**Test.** `tests/lab/test_known_leaks.py::test_colluders_read_no_more_than_their_share_of_queries` is expected to fail.

## A cap on readers

After 0.5.0 we built it: a query asks no new host once so many have been sent its prompt. `experiments/routing/compare.py`, 30 hosts, two seeds, with colluders who decline nothing:

| Cap | Colluders read, at the peak | At three times its load | Readers a query there | Completed there |
|---|---|---|---|---|
| None | 19% | 59% | 3.7 | 94% |
| 3 | 22% | 61% | 2.5 | 92% |
| 2 | 19% | 46% | 1.8 | 93% |

Against liars it helped: they read 23 to 24% of conversations, and 28% with no cap. But no cap comes near 15%, and even one of three lets three hosts that always decline keep a query from all the others.
That failed 32 of routing's tests, so we took it out.

## Measured again for 0.7.0

The threat model still had 0.4.0's table, so we simulated commit `85cfde30` on two new seeds. That is before a text's slots were dealt in mid-epoch.

    hearthnet lab routesim --traffic peak --hosts 60 --seed 8101 --cheat CHEAT

Each cell has seeds 8101 and 8102, in percent. The last column is 0.4.0's queries and conversations, on other seeds. Its strategies were only described in words, so the rows match by those.

| `CHEAT` | Queries read | Conversations read | Readers a query | 0.4.0 |
|---|---|---|---|---|
| None | 20.0, 23.3 | 24.2, 28.0 | 1.13, 1.13 | 18, 23 |
| `refuse` | 5.5, 11.9 | 19.5, 30.3 | 1.17, 1.28 | 20 to 22, 45 |
| `betray` | 7.7, 8.2 | 16.4, 16.9 | 1.26, 1.27 | The same |
| `betray+frame` | 22.5, 25.6 | 41.9, 45.1 | 1.70, 1.60 | |
| `greedy+hoard` | 27.3, 20.5 | 29.2, 20.8 | 1.09, 1.10 | 24, 25 |
| ... `+doors+widen` | 20.6, 22.3 | 23.0, 23.3 | 1.08, 1.09 | 27, 29 |
| ... `+junk` | 25.3, 25.2 | 26.3, 24.6 | 1.09, 1.08 | 39, 41 |
| ... `+frame` | 30.0, 24.2 | 31.5, 25.2 | 1.08, 1.10 | |
| ... `+spoil` | 38.8, 33.5 | 40.8, 33.9 | 1.19, 1.18 | |
| All of those, with `--load 3` | **61.2, 69.9** | **72.9, 79.8** | 3.80, 4.31 | |
| `greedy+hoard`, with `--load 3` | 28.4, 35.8 | 29.3, 38.8 | 1.76, 2.22 | 59, 70 |

All queries completed, but for 3% and 8% in the bold row, and 1% on the last row's second seed.

**The old strategies mostly read less, and the new ones win it all back.** False complaints restore what stallers read, and junk that unpins texts restores the overload's figure, and passes it. We first ran only the old ones and `frame` beside `greedy`, which would have halved the manual's worst row.
Colluders who behave read more than 15% of 1.13 readers gives. We take that for who had the popular texts' slots, which [varies by about 4 points](../readers-and-listed-texts.md), and did not check it.

The manual also said that colluders read half to three quarters of the queries that hedge. We found no run behind that, and took it out.

### Beside 0.6.0

We then simulated 0.6.0 and `278a3f0b` on the same four seeds, 8101 to 8104. "Worst" is every strategy that each has, so only 0.7.0's includes false complaints.

| Queries read, % | 0.6.0 | 0.7.0 |
|---|---|---|
| Colluders who behave | 18.8, 21.0, 24.5, 14.6 | 20.0, 23.3, 19.6, 17.6 |
| Worst | 39.5, 37.4, 28.0, 42.8 | 38.8, 33.5, 37.4, 43.5 |
| Worst, with `--load 3` | 57.5, 66.8, 58.3, 55.3 | **61.2, 69.9, 60.8, 60.1** |

At the usual load the difference is within the noise. **In an overload, colluders read 3 to 5 points more than under 0.6.0, on every seed.**
