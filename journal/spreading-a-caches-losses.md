# Spreading a full cache's losses

**Two changes take about 0.05 s off the honest tail, and 0.15 s where caches are tight. The target of 0.8 s is still missed.** We didn't time `peak-ram`, whose tail has few evictions.

**Problem.** At full size most of the slowest hundredth [read something again](where-the-time-goes.md#the-missing-hits-6c503345). A full cache trimmed 0.3 s from each context, and then dropped whole ones.
One host in five also refused a pin. A study with a model of all 3,000 hosts proposed three changes, and three shares for long prompts. Its own single runs disagreed, so we measured each part again.

## Method

Figures are p99 added seconds, **simulated** by the routing simulator unless they say otherwise: 80 hosts two hours old, seeds 1 to 6 pooled, about 41,000 queries, or 28,000 among colluders.
We chose on those seeds. **Gaps under 0.02 s are noise,** among colluders those under 0.05 s, and so is half a point of "read", the percentage of conversations that colluders read.
The **tight** network stands for the full size, with its 80% of hits: caches of 38,000 tokens, and 3% of hosts who boast and stall. The rules are [a patch](../experiments/spreading-a-caches-losses.patch).

## Taken: a loss costs its square

| Honest | Median | p99 | p99.9 | Hits, % | Prefill, s a query | Readers | Read |
|---|---|---|---|---|---|---|---|
| Before | 0.210 | 0.900 | 2.07 | 86.7 | 0.160 | 1.024 | 16.4 |
| Only: a block's worth grows as the square of what its context has lost, up to 0.8 s | 0.225 | 0.870 | 1.65 | 86.0 | 0.166 | 1.025 | 16.6 |
| Only: pins may take 0.6 of the device, not 0.5 | 0.207 | 0.903 | 1.61 | 87.0 | 0.156 | 1.024 | 16.7 |
| Only: a home may read for 0.8 s, not 0.3 or 0.6 | 0.209 | 0.927 | 1.79 | 86.7 | 0.157 | 1.016 | 16.3 |
| The first two | 0.225 | 0.845 | 1.42 | 86.2 | 0.163 | 1.025 | 16.7 |
| All three, as the study had them | 0.227 | 0.855 | 1.44 | 86.1 | 0.163 | 1.014 | 16.1 |
| **All three, with 0.6 s for every home** | 0.225 | **0.848** | 1.39 | 86.2 | 0.161 | 1.015 | 16.2 |

| p99, readers and read | Before | The first two | As the study had them | **As taken** |
|---|---|---|---|---|
| `modest+betray` | 1.46, 1.110, 17.7 | 1.47, 1.117, 17.8 | 1.53, 1.100, 17.5 | 1.54, 1.102, 18.0 |
| `modest+spoil` | 3.32, 1.356, 30.5 | 3.25, 1.343, 29.4 | 3.23, 1.318, 29.5 | Not run |
| Tight (before: five seeds) | 1.48, 1.111, 18.6 | | | 1.34, 1.097, 17.7 |

The home's time buys no speed. We took it because more trimming alone brings more declines, and each may be a further reader. Speed may not give colluders more to read.

**Costs.** The median rises by 0.015 s, and hits fall by half a point. A home that betrays holds a turn 0.3 s longer, which is 0.08 s of p99 among such hosts.
Junk can fill 60% of a device, and the median under `spoil` is then 0.60 s, not 0.49. Main memory's share stays a half, since nothing measured asked for more.

## Taken: a host that declined is asked again in time

A host that declines for want of tokens reads on. A query that had left it came back only when the first choice was overdue, often half a second after that reading had ended.
Meanwhile spares were turned away, had a queue, or were sent the whole conversation over two lying paths. Now the query is overdue in time for that end. The host is no new reader.

| | Without | With |
|---|---|---|
| Tight, 96,000 queries: p99, readers and read | 1.350, 1.098, 17.5 | 1.319, 1.091, 17.6 |
| Full size, by the estimate below | 1.85 | 1.81 |
| Honest | 0.848, 1.015, 16.2 | 0.856, 1.017, 16.0 |
| `haggle` | 1.56, 1.109, 15.9 | 1.57, 1.104, 15.5 |
| `modest+ambush` | 1.77, 1.070, 17.5 | 1.77, 1.076, 17.5 |

So the gain is small, and only where spares are often slow. Among honest hosts it may cost 0.01 s, since the return is read ahead of other prompts.

## On real processes

These are 30 aged honest hosts and 12 relays, for 170 s, on fresh seeds. `d839cf5c` ran beside itself without both changes, on three cores each. No answer was wrong or failed, and the load was at most 0.06 s late at p99.

| Without, with | Seed 31 | Seed 32 | Seed 33 | All 10,235 queries |
|---|---|---|---|---|
| Median | 0.22, 0.23 | 0.23, 0.25 | 0.24, 0.26 | 0.232, 0.247 |
| p99 | 1.30, 0.85 | 1.00, **1.18, worse** | 1.09, 0.87 | **1.10, 0.95** |
| First turns without a listed text | 122, 63 | 118, 168 | 26, 11 | 266, 242 |

Each run draws its own sharing lot, and each pair's winner had fewer unlisted texts. So no pair shows the gain, and the pooled figure is rough. Hits were 86.2 and 85.9%.
One run on 80 hosts, with the first change only, had 0.97 s. Its six cores were too few, and the load was 0.18 s late.

## What the full size could still gain

These are **estimates** from the records of `6c503345`, before both changes, and without the text whose slots both colluded. Each gives some queries the time of others that lacked their trouble, so it leaves out effects on the rest.

| If | p99 |
|---|---|
| As measured | 1.92 |
| Pins took 0.6 | 1.88 |
| ... and were 15% fewer, since ageing had widened too much | 1.85 |
| ... and a refused text were pinned as far as it fits | 1.85 |
| ... or pins took 0.75 | 1.81 |
| No pin were refused | 1.80 |
| Every text were listed | 1.82 |
| ... or unlisted first turns went to fast hosts | 1.86 |
| No turn read over 0.35 s again, or left an honest home | 1.62 |
| No refusal, no unlisted text and no such turn | 1.36 |

So **only all three together reach 1.4 s,** and a rule stands before each:

- **Unlisted texts** are the sharing lot's. Of texts with 4 to 7 first turns in three minutes 19% were unlisted, and 1% of those with 16 to 49. Favouring one counting host gains nothing once an eighth of them hoard (computed). A draw by speed favours boasters.
- **A slot without its pin** keeps the prompt although another slot has it. Asking that one would give [junk's senders a second draw](readers-and-listed-texts.md#a-text-that-isnt-pinned).
- **Evictions** come from uneven load: a tenth of the hosts got under 10 first turns, and a tenth over 56. We found no measure of it that junk can't steer. Counting only texts that have had their seed doesn't help, since colluders could keep the junk that fell on honest hosts.

We found no plain waste. A sampled audit keeps nothing in a cache, and running answers take none of its room. Slow hosts lost least: 26 tokens a turn, against 213 at middling hosts and 1,348 at fast ones, where that is 0.22 s.

## What lost

Each is on top of the first change, whose p99 is 0.848 and prefill 0.161.

| Option | p99 | Also |
|---|---|---|
| The cube, up to 0.6 s | 0.828 | Prefill is 0.170 |
| The fifth power, up to 0.65 s | 0.846 | Prefill is 0.194, and queues take the evictions' place |
| The square, up to 1.3 s | 0.872 | |
| The true hazard of a return | 0.837 | Noise, as [twice](eviction-under-lots.md) [before](eviction-beside-pins.md) |
| An oracle drops the copies that a moved conversation leaves | 0.859 | Hits are the same |
| A declined prompt's reading isn't trimmed until its query could return | 0.850 | Tight, with the second change: 1.305 against 1.319 |
| ... and a listed prompt moves only to save 0.3 s | 0.858 | For homes alone, tight: 1.33 against 1.35. Estimated at full size: 0.03 s less |
| Doors turn a listed prompt only from a swamped slot | 0.862 | The busiest host has 2.04 times the mean, not 1.91 |
| A slot for each drawn turn in 550 s, not 300 | 0.903 | Hits are 84.3% |
| ... in 200 s | 0.837 | Hits are 86.7%, but the busiest has 2.03 |
| Ask again a host that named a queue, too | | Estimated at full size: 0.03 s less. It is a retry that a queue causes |

**[Three shares for prompts of up to 32 KB](../experiments/three-shares-for-long-prompts.patch)** took the study's model from 1.61 to 1.51 s. But a third entry and door see the request, and colluders would link 19.9% of long first turns, not 15.8%. So it was not taken.

The study had also tried these in its model, on top of all its changes (1.35 s): reading evicted conversations ahead (1.35), foreseeing a decline (1.35), a slot at the emptier of two hosts (1.29, but junk could steer it), and caches in 8 bits (1.13, but they use up the audits' tolerance).

## Wrong guesses

- We suspected jurors' pins of the missing room. Only a held answer leaves one, and the peak has none.
- We expected dead copies to be why fast hosts lose so much. They are too few to matter.
- Our first estimate for staying at a home that declined was 0.05 s. It gave a return the wait that was named, where real returns took 0.15 to 0.6 s longer.
