# Quotes, moves and prices

*Replaced by [routing by lot](routing-by-lot.md).*

## The problem

The release searched for a prefix by sending the whole prompt to one host after another. Its p99 added time was 1.2 to 1.3 s, and a
prompt had 1.5 readers. A study put the floor at 0.32 s, and had a prototype with forty settings that gave 0.74 s once it obeyed the
salt and a fixed order. Hosts' prefill stands idle six sevenths of the time. What is scarce is cache, and then round trips.

## Method

Figures are p99 added seconds in `lab routesim`, on 300 hosts at the peak's load, unless stated. Seeds differ by about 0.03 s. We
wrote each mechanism with its settings exposed, ran some 3,000 simulations of a small evolution strategy on seeds 0 to 11, and read the
slowest 2% of queries by kind after each few rounds. Reading the tail found every real gain. The search mostly showed which settings
did nothing, and those were deleted. About thirty constants remain, most of them in round trips, pauses or shares that nodes
measure. Changing any one by a third moved p99 by about 3% or less. That is fewer than the prototype's, but it is not none.

## Each part's gain

Taken out one at a time, on seeds 1 to 4 and before the changes under "Wrong guesses" (`experiments/routing/compare.py --rules`). The release gives 1.25, with a median of 0.17.

| | p99 | p50 | Hits, of an endless cache's | Readers |
|---|---|---|---|---|
| **All** | **0.64** | 0.17 | 0.96 | 1.06 |
| No moves | 1.09 | 0.25 | 0.84 | 1.02 |
| Slow doors used like any other | 0.77 | 0.18 | 0.96 | 1.07 |
| No [trimming](one-scheduler.md#eviction) | 0.69 | 0.15 | 0.97 | 1.07 |
| No price on a first turn's room | 0.66 | 0.17 | 0.95 | 1.10 |
| Every quote believed, and the best wins | 0.63 | 0.17 | 0.96 | 1.06 |
| An ideal index with the same mechanisms: it names holders, and quotes are instant | 0.51 | 0.13 | 0.97 | 1.05 |
| Quotes alone, without the first four (seeds 201 to 203) | 1.58 | 0.22 | 0.80 | 1.06 |
| All, with five times the cache (the same) | 0.50 | 0.14 | 0.99 | 1.04 |
| ... and no moves | 0.83 | 0.13 | 0.98 | 1.01 |

So quotes alone are worse than the release. They pay by making moves possible and readers few. An index would save the first turn's
extra round trip, 0.13 s, and nothing else. On 1,000 hosts the figure is 0.65.

## How it got there

| Step | p99 | What the tail showed |
|---|---|---|
| First version | 1.08 | Three turns in ten moved. Fast hosts were at a pressure of 1.2, and slow ones at 0.6. |
| Fewer moves, and streams counted as pressure | 0.75 | A home with all 16 streams taken was a fifth of the tail |
| A second round only if the *wait* could improve | 0.70 | Rounds had been asked for because of a price |
| Slot 0 is not charged for a part that no one has asked for; a move is weighed as room freed less room taken | 0.64 | Fast hosts had won every first sighting, so no slot ever held a rare part |

Half of what remains is conversations that return after 45 s or more and have been trimmed or evicted. A quarter is first turns on a
rare document. A tenth is pastes on slow hosts. The first is the roofline: no host can tell a finished conversation from a paused one.

## Wrong guesses

- **A larger cache made it worse:** 0.77. Streams and cache shared one pressure, which was priced by tokens, so a host with a large cache
  and no free stream looked cheap. Each now has its own price.
- **Shortest first is not free.** Short prompts saw no wait behind a long one, chose its host, and made it 1.5 s late. A quote now includes
  the delay put on others: 1.54 to 0.94 s on prompts of very uneven length.
- **A ladder over an eighth of the hosts** is enough at the peak, but a crowd that triples the whole rate filled their streams. Spanning
  all: 1.02 to 0.82 s.
- **We first loosened the test of a flash crowd,** taking uneven load to be the design. The busiest host had 2.7 times the mean, where the
  limit was 2. An independent check objected. Four times the price on streams gave 1.6 to 2.1 over eight seeds, at no cost to the peak.
  A higher price on all room, in first turns, brings all eight under 2, and costs the peak about 0.01 s.
- **Waves cost more than we thought.** Asking three rungs at a time in place of five gives 0.85. So a network past 5,000 hosts pays
  about 0.2 s for its bound on what one slot's doors hear. Below that size the doors of a crowd's first slot hear every first turn: 660
  a second among five doors on 3,000 hosts, of which the host gets 9.

## On real processes

150 hosts on an 8-core machine with link delays, the median of six seeds. The release gives 1.25 s and 0.173 s, with 30 ms of CPU a query.

| | p99 | p50 | Relays' KB |
|---|---|---|---|
| Quotes, moves and frames every 0.4 s, at commit `4b888f3` | 0.68 | 0.195 | 68 |
| With only the new turn, and two shares for large requests | 0.69 | 0.196 | 35 |
| With the higher price on streams | 0.72 | 0.206 | 36 |
| As landed | 0.73 | 0.209 | 35 |
| ... with three shares always | 0.72 | 0.201 | 42 |
| ... with frames every 0.8 s, or 1.6 s | 0.73, 0.71 | 0.201 | 33, 31 |

Our first three runs gave 0.62 to 0.68 against 1.26 to 1.28, and we took the halving as reached. It was not: the best run had the one quiet machine. These cost 45 ms of CPU a
query, or 39 with slower frames, and their machines wait for a core 13% of the time where the release's wait 5%. On sixty machines with colluders the figures are 1.37 and 1.79.
The next gain is in wake-ups, not in placement.

## Liars

Liars are 15% of hosts. They claim ten times their speed, no wait, no pressure, and to hold everything.

| Defence | Share of queries that they read |
|---|---|
| None | 0.52 on a seed where 18% collude |
| A fixed order with a floor under costs, and a holding believed only where the slot before is busy | 0.42 on that seed, and 0.28 to 0.38 on others |
| A floor twice as high | 0.37 for 0.38 |
| Pressure believed only down to 0.7 | 0.39 for 0.38 |
| Moves go by order more than by price | 0.38 for 0.38, and p99 1.43 for 1.11 |

No defence reached the release's 0.25 on real processes: one seed gave 0.51, and three gave 0.58 to 0.63 after the ladder was widened. We did not
measure whether the wider ladder is the cause. A liar is among a move's seven candidates two times in three, and wins 57% of all moves.
It never sheds what it has won. Fewer candidates or no moves would cure it, and would give back most of the gain. A gateway learns
that a host lied, but with 13 users for each host it seldom meets that host again. What is missing is a cost that the liar can't state for
itself, such as its doors' count of the conversations that it has taken.

Stallers cost a query their quote and a timeout, about a second. They quote best, so the next choice was often another. Letting the order
count for more after each failure took p99 from 3.2 to 2.4 s, and four times that weight gained nothing more.

## Other traffic

`experiments/routing/workloads.py` draws lengths and pauses from the Mooncake trace. We did tune on its first seed, in the three ways above, so it
is no longer a blind test. [The manual](../docs/performance.md) has three seeds on real processes. With long private documents
or pauses of minutes the caches are several times too small under any rule, and the tail is the time that a fast host needs to read it all again.
