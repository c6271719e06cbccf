# The readers that listed texts added

## The problem

[Listed texts](listed-texts.md) and [their tuning](evening-the-slots.md) bought time with readers. A tester, a model, found that junk which unpins texts let colluders read half of all conversations,
and that a new network gave them more than 0.4.0 did. A rival beside one host's queue also looked like a retry that a queue causes.

Figures are from `experiments/routing/readers.py`, on 60 simulated hosts. "Read" is the percentage of conversations that colluders read. We tuned on seeds 1 to 5, and [report](#against-040) seeds 7101 to 7104.
One seed's gap from 0.4.0 varies by about 4 points, mostly by who has the popular texts' slots. Gaps in p99 under 0.05 s are noise.

## A text that isn't pinned

A slot is given only the time for a hit. Without its pin it declined, the next slots did too, and colluders, who decline nothing, got many chances. The strategy `spoil` fills every honest host's room for pins.
Its hosts also `lie`, which read 27.7 under 0.4.0 on seeds 1 to 3.

| Aged, on two or three seeds | Read | Readers | p99 | p99 if stallers `feign` instead |
|---|---|---|---|---|
| Before | 50.7 | 2.27 | 4.0 | 1.7 |
| Once two slots lack the pin, the prompt is treated as unlisted | 37.5 | 1.74 | 3.5 | 1.7 |
| Once one does | 32.7 | 1.57 | 3.6 | |
| ... and so are its later turns, which then go to fast spares | 38.8 | 1.66 | 3.7 | 3.3 |
| ... and one slot is believed only for an unlisted prompt's patience, with the margins below | 37.3 | 1.63 | 3.4 | 2.7 |
| ... and later turns draw their spares by lot | 29.4 | 1.48 | 3.5 | |
| **... and their declines start no race** | **27.1** | 1.39 | 3.5 | |

**The price is a better staller.** An honest slot without its pin, beside a colluder with one, looks the same as a staller that feigns, beside an honest slot. So a gateway must either wait or ask the second.
We chose to wait, since a reader outranks a delay. [That bug](bugs/a-staller-feigns-a-lost-pin.md) stays.

We didn't build these:

- Asking another slot whether it has the pin, without the prompt. A colluder says yes, and so draws work in.
- Slots that tell the ledger. Strangers can spend their allowances, and the same two cases look alike there.
- Counting at most one drawn use in five minutes. A vandal then needs one request in five minutes, and some patience.

Pins still give way by drawn uses alone. So junk still takes half of each cache, and the evictions add readers: colluders who behave would read 28 beside it.

## A new network

The script says by which choice a colluder first got each conversation. Over five seeds the gap from 0.4.0 was within noise, but one cause was steady: rivals of later turns gave colluders over twice as much.
The margins that had been narrowed for listed texts, where few prompts are declined, also applied to unlisted ones, where many are.

| New, five seeds | Behave | Of that, not by a first lot | `lie` | Of that, as a later turn's rival | Honest p99 |
|---|---|---|---|---|---|
| 0.4.0 | 19.7 | 6.0 | 28.2 | 1.8 | 2.32 |
| Before | 22.0 | 6.0 | 27.1 | 4.0 | 2.08 |
| No rival after a queue, with fetching and the rule for pins | 21.8 | 4.8 | 26.2 | 2.4 | 2.13 |
| **... and 0.4.0's three margins for unlisted prompts** | 21.8 | 5.0 | 22.4 | 1.2 | 2.09 |

A first lot gives colluders who behave 15 on average. On these seeds it gave 13.7 in 0.4.0 and about 16.5 now, which we take for luck.

## A rival beside a queue

It did break the rule that no retry is sent because of a queue that retries lengthen. Under load most first declines name a true queue, and each sent up to two more hosts the same prompt.

| 2.5 times the load, 30 hosts, three seeds | Readers | Read | Prefill, s a query | p99 |
|---|---|---|---|---|
| One host's queue is not believed | 1.78 | 32.0 | 0.435 | 2.51 |
| No rival beside a host with a queue, as in 0.4.0 | 1.67 | 31.1 | 0.424 | 2.54 |
| **No rival once any host has named one** | 1.49 | 25.9 | 0.381 | 2.43 |

## Winning the time back

| Aged and honest, five seeds | p99 | Under `ambush`, two seeds |
|---|---|---|
| Before | 0.79 | 1.59 |
| With the rules above, if [fetching a text](bugs/an-entry-sees-a-listed-texts-length.md) took no time | 0.85 | |
| With the rules above | 0.88 | 2.06 |
| ... but the narrow margins for unlisted prompts | 0.84 | |
| ... but no slot is believed | 0.88 | |
| ... but no second rival | 0.87 | 2.04 |
| **... and a listed prompt moves for any saving, with ties within 0.1 s** | **0.80** | |
| That, with no second rival | 0.84 | 1.76 |
| That, and less time for slow hosts and homes | 0.87 | |

Moving sooner cost nothing at 2.5 times the load: 1.49 readers, and 0.379 s of prefill. So little went to fetching that we didn't hand popular texts to every host in advance.

One run on real processes, with 40 aged hosts on five cores, had a median of 0.21 s, a p99 of 1.03 s and 87% of hits. All 1,313 answers were right. We didn't run the earlier code beside it.

## Against 0.4.0

A new network has all four seeds, and an aged one the first two. A gap's standard error is 1 to 2.5 points.

| Colluders | Read in 0.4.0, and new | In 0.4.0, and aged | p99 in 0.4.0, and new | Aged |
|---|---|---|---|---|
| Behave | 25.3, 22.9 | 26.5, 17.4 | 2.48, 2.34 | 1.10 |
| `lie` | 31.2, 23.5 | 33.4, 18.5 | 3.08, 2.88 | 1.14 |
| `modest` | 28.1, 24.0 | 29.3, 18.8 | 2.79, 2.86 | 1.20 |
| `greedy+hoard` | 26.3, 22.2 | 28.2, 19.5 | 2.12, 2.26 | 0.98 |
| `drop` | 35.0, 25.6 | 38.1, 17.8 | 3.38, 3.72 | 1.46 |
| `refuse` | 35.0, 26.2 | 35.5, 17.6 | 3.44, 3.24 | 1.38 |
| `dawdle` | 31.2, 23.5 | 33.4, 18.5 | 3.11, 2.88 | 1.20 |
| `stall` | 33.6, 27.2 | 37.7, 17.7 | 4.10, 3.77 | 1.51 |
| `betray` | 35.0, 26.0 | 39.3, 18.8 | 4.13, 3.45 | 1.69 |
| `bounce` | 33.7, 27.1 | 37.3, 18.8 | 4.10, 3.55 | 1.77 |
| `haggle` | 34.7, 27.1 | 37.3, 18.3 | 4.52, 3.58 | 1.76 |
| `greedy+hoard+doors+widen+junk` | 32.6, 30.1 | 32.3, 32.4 | 2.15, 2.28 | 0.91 |
| `scatter` | 32.5, 23.5 | 34.8, 19.2 | 3.20, 2.88 | 1.71 |

So a new network is under 0.4.0 throughout, and an aged one is only level with it among lying doors. With those, and with `greedy+hoard` and `drop`, a new network's p99 is over 0.1 s worse.

0.4.0 has no pins, and no `ambush`. Aged, `spoil` reads 28.6 where its `lie` read 31.2 (four seeds). **`modest+spoil` reads 31.1, where `modest` read 29.3** (two seeds).
p99 is 1.82 s under `ambush`, 2.72 under `modest+feign` (two seeds each) and 3.30 under `modest+lull` (four).

Colluders who behave change nothing, so one run gives the mean over every set of them, with far less noise. That is 22.5 in 0.4.0, 20.9 on a new network and 16.2 on an aged one.
On all four seeds, the aged honest p99 was 0.95 s before these changes, and is 0.97.
