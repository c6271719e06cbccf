*Its table of races is replaced by [one rule for hedging](hedging.md).*

# After a failure, three hosts race

## The problem

With [routing by lot](routing-by-lot.md), the worst strategy gave a p99 of 2.9 s, hardly better than 0.2.0's 3.3. We grouped the simulator's slowest queries by the hosts that
they had met. Among stallers most had met one, and then gone to a median host for a cold reading. Choosing the second host for its speed was no cure: nearly half of those
that claim speed are colluders, so the query paid a second patience. A safe choice was a slow one, and a quick choice was unsafe.

## The design

Do both at once. After a failure the query asks one host by lot and two for their speed, and the first token decides. It costs readers only for queries that have already met trouble.
The hosts that lose have read a prompt which will not return, so they evict it first.

## Each part by itself

`experiments/routing/compare.py`, 150 hosts, means of three or four seeds from 101, which nothing was tuned on. Figures are p99 added seconds. The simulator cancels a loser at once, which flatters races a little.

| | Honest | `betray` | `haggle` | `refuse` | `dawdle` | Twice the peak |
|---|---|---|---|---|---|---|
| No races | 0.87 | 2.10 | 2.17 | 1.60 | 1.25 | 1.54 |
| Two runners | 0.89 | 1.70 | 1.88 | | | |
| **Three runners** | **0.87** | **1.59** | **1.83** | **1.39** | **1.24** | **1.55** |
| Three, and losers keep the prompt as any other | 0.90 | 1.61 | 1.89 | | | |
| Readers a query, without and with races | 1.03, 1.04 | 1.09, 1.15 | 1.10, 1.17 | 1.12, 1.12 | 1.04, 1.07 | 1.16, 1.18 |

Colluders' share of the conversations moved by a point at most, for every strategy. The queries that race are mostly those that a colluder has read already.

Real processes, 80 hosts, `43844c7` and `acf79a7` in turn, on seeds 510 to 512:

| 15% of hosts | Before | After |
|---|---|---|
| Honest | 1.01, 0.87, 0.97 | 1.00, 0.90, 0.98 |
| `brag` | 1.21, 1.55, 1.42 | 1.18, 1.23, 1.49 |
| `betray+brag` | 2.13, 2.51, 2.01 | 1.97, 1.67, 1.69 |
| ... with four Byzantine relays | 2.59, 2.25, 2.30 | 1.46, 2.04, 1.92 |

Among stallers a prompt had 1.15 to 1.23 readers, where it had 1.08.

## Every return races, and fast hosts are drawn less

On real processes the worst strategy was then `brag+picky+haggle` with four Byzantine relays: 2.26, 1.97 and 1.98 s. Its slowest queries were first turns that a haggler had declined, and got back alone.
We tried giving such a return rivals too. Each cell is p99, with the share of conversations that colluders read, on 100 simulated hosts and seeds 201 to 206.

| A return races, after a first turn's decline / a home's | Honest | `haggle` | `betray` | `greedy+hoard` | Twice the peak |
|---|---|---|---|---|---|
| None / one fast | 0.89 | 1.86, 19% | 1.56, 19% | 21% | 1.73 |
| **One by lot / one fast** | **0.88** | **1.64, 21%** | **1.64, 20%** | **22%** | **1.72** |
| One by lot / one by lot | 0.92 | 1.64, 21% | 1.70, 20% | 22% | 1.72 |
| Two by lot / two by lot | 0.95 | 1.41, 23% | 1.63, 22% | 22% | 1.98 |

With a fast rival for first turns, `greedy+hoard` read 25% against 23 (seeds 1 to 4).

That change failed the test of a flash crowd: the busiest host had 2.3 times the mean load, where the limit is 2. It had only moved one seed, since over twelve the mean was 2.1 both before and after. But in nine
or ten of twelve the busiest host was a fast one, which gets its share of the lots and most of the spares' work, with no more cache. So we took up an option that we had twice rejected. A host's weight in a lot is now the square
root of the median speed over its own, which for the peak's fast hosts is 0.65. Colluders can answer by claiming a median speed (`modest`), so they are given both claims. Seeds 301 to 304:

| | Even lots | Weighted |
|---|---|---|
| Honest p99 | 0.85 | 0.87 (0.04 more on seeds 201 to 206, with a weight of 0.6) |
| Worst p99 of `haggle` and `betray`, boasting or modest | 1.65 | 1.58 |
| `greedy+hoard` read, boasting and modest | 22%, 19% | 18%, 21% |
| ... with lying doors and junk | 33%, 28% | 27%, 31% |
| Twice the peak, p99 | 1.75 | 1.65 |
| Agents, documents, pauses and uneven prompts, p99 | 3.06, 3.66, 1.11, 1.07 | 3.06, **4.00**, 1.11, 1.09 |
| A flash crowd's busiest host, over the mean (twelve seeds of 30 hosts) | 2.11 | 1.96 |

Real processes agree. `b975c52` and `7473107` ran in turn, on 80 hosts (60 for `greedy`) and seeds 620 to 622:

| | Before both changes | After |
|---|---|---|
| Honest p99 | 0.91, 0.86, 0.90 | 0.83, 1.05, 0.89 |
| p99 among hagglers, with four Byzantine relays | 2.19, 2.05, 2.08 | 2.00, 1.79, 1.81 |
| Queries read by hosts that boast and never decline | 13%, 19%, 22% | 14%, 15%, 12% |
| ... that claim a median speed | Not run | 16%, 18%, 19% |
| Queries read by `greedy` hosts that boast, with those relays | 24%, 23%, 28% | 23%, 17%, 13% |
| ... that claim a median speed | Not run | 18%, 24%, 15% |

A median claim now wins the most queries, so `brag` makes it, and `loud` restores the boast. A review found that free uninvited hosts could drag the median down, and so discount every
honest member: 32% of first choices for colluders, where they had 24%. The median is now the members'.

On fresh seeds the worst of three stalling strategies then gave 1.87, 1.90 and 2.07 s, and honest hosts 1.00, 1.14 and 0.98, which is more than the runs above. We have not run enough seeds to say whether
the weights cost honest hosts more than the simulator's 0.02 to 0.04 s.

So the colluders' best falls by a point or two, and long documents pay for it. The flash crowd's test passes on its own seed, but meets both of its limits on only four of the twelve.

## What lost

The prototype of these is at `5ada51d`. "Agents" is Mooncake's trace, where lots give 2.9 s and 0.2.0 gave 1.5.

| Option | Gain | Why not |
|---|---|---|
| Two spares after every decline, and not only a home's | `haggle` 1.58 s | Colluders read four points more of the conversations |
| A long context leaves a crowded home by lot | Agents 2.6 s at best | Colluders read 36 to 54% of those conversations, and prefill doubled. Each move is another 15% chance. |
| Doors go by a host's own word on its cache's pressure | Agents 0.3 to 0.5 s less | The peak 0.25 to 0.7 s more |
| Doors weigh their counts by a request's size | None | |
| Far fewer first turns for fast hosts | Agents 2.4 to 2.5 s | The peak up to 0.12 s more. A mild form is taken above. |
| A host is passed over at 0.55 s slower than the median, not 0.8 | | The peak 0.04 s more |
| A third share for requests of up to 8 KiB | The median 8 ms less | 5.4% of queries linked, not 5.2% |

One was kept: eviction counts a long context's loss up to half of its length. That took 0.34 s off agents, and added 0.02 s to the peak.

## Wrong guesses

- **We had written that nothing gets under 1.9 s without racing from the start.** Racing from the first failure does, for under a tenth of a reader more.
- **We expected moves by lot to cure agents.** They are the fair version of 0.2.0's moves, but a conversation of thirty turns that moves now and then soon meets a colluder.
- **The first version let a race attract.** Every runner became the conversation's pending home, so the last, chosen for its claim of speed, drew the conversation's branches. A review found it. Only the winner is the home.
- **It also fed overloads.** When relays are behind, every host looks late, and each query then tripled its uploads. Rivals are now paid from the budget for retries, and there are none while paths are slow.
