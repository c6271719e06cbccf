*A [later rule of eviction](spreading-a-caches-losses.md) gains a little more.*

# What caches can reach

**No rule of eviction, pins or doors brings the honest tail to its targets.** One change was taken, and gives back up to a point of hits. The rest of this page is bounds, and what lost.

## Method

Figures are p99 added seconds, **simulated** by the routing simulator: 80 hosts two hours old, 110 s of warm-up and 130 s measured, with seeds 1 to 5 pooled. That is about 35,000 queries.
Variants of one seed share its users and its past. **Gaps under 0.03 s are noise,** and those under half a point of conversations. We tuned on those seeds, and "fresh" ones are 101 to 105.
"Prefill" is seconds a query, and "busiest" one host's answers over the mean. The rules and their runner are [a patch](../experiments/what-caches-can-reach.patch).

## Taken: short later turns earn no slots

They had [counted a tenth of a first turn](slots-by-load.md#demand), and [their pins took conversations' room](where-the-time-goes.md#short-later-turns-earn-too-many-slots).

| | p99 | Hits, % | Prefill | Pinned tokens a host, thousands | Agents' p99 (40 hosts, ten seeds) |
|---|---|---|---|---|---|
| Before | 0.96 | 86.9 | 0.157 | 13.0 | 1.11 |
| **Under 2,200 tokens count for nothing** | 0.91 | 87.1 | 0.151 | 12.1 | 1.07 |
| Under 3,800 do | 0.90 | 87.2 | 0.151 | 11.2 | 0.99 |
| Fresh seeds: before, and as taken | 0.93, 0.91 | 85.9, 86.9 | 0.162, 0.153 | 14.1, 12.7 | |

So the gain in p99 is barely over noise, and those in hits and prefill hold. Agents' gaps are noise. We kept the step at 2,200, since agents of 3,000 tokens would otherwise earn nothing.
Chats of a dozen short turns lose little, since they soon are long: with the step at 3,800, 1.56 s against 1.53, and 6% more prefill (40 hosts, main memory).
On 40 hosts and fresh seeds, documents had 1.89 s before and 1.87 after. Among `greedy+hoard+widen` p99 was 0.94 s both times, and colluders read 17.2 and 17.1% of conversations (ten seeds).
We did not replay Mooncake, whose prompts all count as first turns.

**Real processes show no gain in p99.** One run of each, on 30 hosts and seed 9301, had 1,833 queries. `46e39e62` had 1.16 s and 84% hits, and `887e71df` 1.18 s and 85%. Prefill was 0.179 in both. No answer failed or was wrong.

## The slowest hundredth, and the bounds

A bound is a simulator that is given what no real node has, or may do. The first two rows' bounds, and the second row's figures, have the step at 3,800. The last two rows measured 80 and 40 s.

| Network | Target | p99 | Its largest causes, % | Bound |
|---|---|---|---|---|
| Aged | 0.7 | 0.91 | Evicted 59, unlisted 18, detours 13 | **0.77** if gateways knew every host's load, for no round trip. 0.62 with an endless cache |
| ... with `peak-ram` | 0.5 | 0.62 | Unlisted 31, links and doors 27, a text's end 15, a slow host 12 | 0.60 without doors. **0.56** if slow slots were passed over for documents |
| New | 1.5 | 2.12 | Unlisted 85, evicted 14 | **1.97** with an endless cache. 1.36 if fast hosts also got the long unlisted prompts |
| A flash crowd | Busiest under 2 | 1.63, busiest 2.4 | | |

- **Aged: uneven load, and then room.** Knowing loads also gives two points of hits, a tenth less prefill, and a busiest of 1.5. Knowing each cache's contents gives no better p99. Both still miss 0.7.
- **With main memory: slow hosts.** Of 31 slow queries that we read, 29 ended at a host of 1,000 tokens a second. A document's [last kilobyte](slots-by-load.md#unlisted-texts) is never shared, and takes it about 0.3 s. With the paths that is 0.5 s already.
  Passing such hosts over hands their prompts to any colluder who claims a middling speed: 20% of those prompts, not 15% (computed).
- **New: the sharing lot.** Caches hardly matter. The one cure is a draw by speed, and boasters would get nearly half of those prompts (computed).
- **Documents: the same.** The library's text of rank r gets about 53/r drawn prompts in two hours, and needs four on average. So half of its uses are unlisted, which is 2% of all queries (computed).
- **A flash crowd: slots grow too slowly.** The crowd is 16 prompts a second, and would need about 19 slots at once (computed). One prompt a second is drawn, and each earns [one slot at most](bugs/a-burst-over-widens-a-text.md).
  So the first slots fill their streams: on each seed the busiest host gave 29 to 51 of the crowd's answers, against a mean of 20 in all. A prompt that goes elsewhere is read for 1.2 s.
  Letting doors turn second choices away too gave 1.77 s and 2.4. Counting those gave 1.73 s and 2.5.

## What lost

Starred rows have the step at 3,800, whose p99 is 0.90. The others compare with 0.91. Both have a prefill of 0.151, and 0.6.0's rules had [0.154](slots-by-load.md#ageing) on other seeds.

| Option | p99 | Prefill | Also |
|---|---|---|---|
| **Eviction** | | | |
| Trim ends sooner: such a block is worth 0.08 of another, not 0.15 | 0.86 | 0.159 | The median rises by 0.01 s |
| ... 0.03\* | 0.83 | 0.169 | ... by 0.03 s. Hits are 85.3% |
| Trim 0.4 s, and give homes that long\* | 0.87 | 0.157 | p90 rises by 0.05 s. Stallers would get that time too |
| Long conversations go first\* | 0.94 | 0.148 | |
| Long ones go last, as if a wait cost its square\* | 0.87 | 0.154 | **Nearly the same rule gained nothing on fresh seeds:** 0.91 both. Mooncake went from 2.9 to 3.5, and a new network from 2.12 to 2.04 (four seeds) |
| ... or its cube\* | 0.88 | 0.163 | |
| **Doors** | | | |
| None\* | 0.91 | 0.155 | Busiest 2.4, against 1.95 |
| They count second choices too | 0.89 | 0.151 | Busiest 1.8. It needs a new word on the wire |
| ... and turn prompts away twice, and sooner | 0.90 | 0.146 | 11 refusals in 100 queries, not 3 |
| ... or from all hosts above the median | 0.91 | 0.144 | 18 in 100 |
| A prompt is turned away only if its next host is quick\* | | | With `peak-ram`, 0.61 against 0.62 |
| **Slots and spares** | | | |
| A short text earns slots sooner, and a long one later | 0.92 | 0.153 | |
| A slot is drawn less, the more slots the bulletin gives its host | **0.86** | **0.142** | Junk listings would steer it. See below |
| A spare must save 0.3 s, with a listed text too\* | 0.93 | 0.150 | |
| A spare that must fetch the text counts 0.45 s for that, not 0.2 | 0.93 | 0.152 | |

Eviction only trades model time for the tail, and there is none to spend. Doors buy balance with round trips, which cost the tail what the balance saves it.

**Weights from the bulletin are the one option that gains on both.** But twelve colluding members may list 384 texts, and choose their first slots. On honest hosts those would take the colluders
from 15% to about 35% of a wide text's prompts (computed). Each gateway would also have to work out all slots, which takes about [0.2 s](where-the-time-goes.md#late-hosts-bring-retries-as-they-did-before) for just one host's among 3,000.
What is needed is still [a measure of load that is free to read and can't be steered](evening-the-slots.md#what-failed).

## Wrong guesses

- We expected a cost that fits the tail to beat one that counts misses. It did so only on the seeds that chose it.
- We took the doors' small gain for a fault in their counting, since they miss second choices. Mending that gained a point of hits at most.

## Not tried

Keeping idle state in fewer bits would change what a real model computes after a hit, and so what jurors must excuse. We measured none of that, and the stand-in may not claim it first.
Nor did we look again at the minute after hosts die, whose tail is [the dead hosts' silence](slots-by-load.md#the-second-deal), or run anything among over 80 hosts.
