*Its settings are replaced by those of [even slots](evening-the-slots.md).*

# The tail with listed texts

## The problem

[Listed texts](listed-texts.md) took p99 added time at the peak from 2.26 s to 0.97 s, on a network two hours old. The goal was 0.5 s. We got to 0.87 s on the seeds that
we tuned on, and **1.0 s on four others**. What is left is mostly want of room: with `peak-ram` it is 0.61 and 0.68 s.

## Method

Figures are p99 seconds from `experiments/routing/compare.py --hosts 80 --warmup 100 --seconds 60`, as means of seeds 1 to 4 unless marked. **Gaps under 0.05 s are noise,** and among stallers those under 0.15 s.
"Read" is the share of conversations that colluders read, and "busiest" is one host's answers in 30 s over the mean. The simulator now charges for the middle relay. That of 0.4.0 has none.

`--age` plays the past's first turns at their times. A drawn one is routed and counted by the real rules, and nothing is generated. For these runs we made only the drawn users' past,
and had hosts review their texts less often during it.

## What the slowest hundredth met at its first host

| Seeds 41 to 44, aged | p99 | Median | A cheat | Evicted | Text unlisted | Listed, not pinned | Queue | Links and doors | Slow host | Other |
|---|---|---|---|---|---|---|---|---|---|---|
| Honest | 1.00 | 0.21 | | 59% | 17% | 7% | 13% | 3% | 1% | |
| `peak-ram` | 0.68 | 0.19 | | 2% | 36% | 2% | 7% | 31% | 7% | 15% |
| 10% churn an hour | 1.00 | 0.21 | | 64% | 20% | 2% | 10% | 2% | 1% | |
| `lie` | 1.18 | 0.21 | 32% | 35% | 13% | 6% | 12% | 2% | 1% | |
| `ambush` | 2.10 | 0.23 | 65% | 22% | 2% | 5% | 6% | | | |

The evicted ones have 2,000 to 5,000 tokens of their own, and have lost nearly all. A few hosts make most of them: the lot gave those many slots, so they have twice the load and half the room.

## What each change gained

| Change | Before | After |
|---|---|---|
| Spares count as equal within 0.15 s, not 0.5 (we took 0.2) | 0.97 | 0.89 |
| A first host may read 0.35 s longer than a median one, not 0.8 | | About 0.02 less. At 0.2 s, slow hosts go from 13% of the tail to 1%. |
| Doors turn first turns away from busy slots too | 0.97, busiest 2.4 | 0.94, busiest 1.9 |
| ... as it is now, with churn | 0.95, busiest 2.6 | 0.91, busiest 2.3 |
| After that, a text that takes under 0.2 s to read goes to any host (`chat`, new network) | 1.01, busiest 2.7 | 0.71, busiest 1.9 |
| A late decline counts against its host, and a spare need save only 0.2 s (`ambush`, three seeds) | 2.11 | 1.96 |
| A slot isn't sent its text | | Not timed by itself. Most first turns then take three paths, and an entry can't see the text's length. |
| A declined query rejoins the gateway's queue by its wait, not at the front | One starves on 11 of 24 seeds of `test_calls_that_wait_behind_what_piled_up_during_a_pause_are_not_taken_for_an_overload` | 1 of 24 |

## What failed

| Option | Result |
|---|---|
| A host whose cache is full declines new conversations (`experiments/routing/full-hosts.patch`) | 0.96 became 0.95, 0.97 and 1.01 at three thresholds. Evictions left the tail, and the further round trips took their place. Readers rose from 1.02 to between 1.13 and 1.33. |
| A fast host pins each text too, as a spare (`experiments/routing/fast-reserve.patch`) | +0.03 ± 0.03 |
| Fewer draws for slow hosts | +0.04 ± 0.02 |
| Pins take a third of the cache, or two thirds | +0.06 ± 0.02, and +0.01 ± 0.03 |
| A slot for each drawn turn in 50 or 200 s, not 100 | 1.00 and 0.92. But 250 s gave +0.02 ± 0.02. |
| A ring window of 48, shorter patience, more overtaking, or more texts pinned everywhere | Each within 0.03 of nothing |
| Fast hosts are drawn as often as others | −0.02 to −0.05. Not taken: on a new network, boasters already read about what they did in 0.4.0. |
| A return to a host that named a queue has a rival | `ambush` falls from 2.11 to 1.76. Not taken: it is a retry sent because of a queue that retries lengthen. |

Figures with ± come from regressions over 20 or 48 runs with random settings. Our wrong guess was that balance would remove the tail. Each way to get it charged first turns about what it saved later ones.

## Do doors still earn their lines?

Barely. They gain about 0.04 s, and take the busiest host from 2.6 to 2.3 times the mean, where the target is 2. But they are how junk traffic draws work in:
with `greedy+hoard+widen` and no doors, colluders read 28% when new and 23% when aged. With doors and junk they read 33% and 27%.
We kept them for balance, and because only they bound a boast of speed. They now call at most a quarter of hosts crowded, not half, and count over 200 s, not 60. That alone took nothing off the attack.

## Against 0.4.0

| New network | p99 in 0.4.0 | Now | Colluders | Read in 0.4.0 | Now |
|---|---|---|---|---|---|
| `peak` | 2.26 | 2.19 | Behave | 22% | 21% |
| `peak` on 30 hosts, six seeds | 2.36 | 2.46 to 2.56 | `lie` | 29% | 28% |
| `peak-1500` | 0.88 | 0.76 | `modest` | 26% | 23% |
| `peak-6000` | 7% refused | 9.1, and 0.4% refused | `haggle` | 35% | 33% |
| `chat` | 0.80 | 0.71 | `betray` | 33% | 32% |
| `agents` | 2.59 | 2.17 | `bounce` | 35% | 30% |
| `documents` | 7.82 | 3.71 | `refuse` | 35% | 33% |
| `flash` | 4.30 | 2.10 | `greedy+hoard` | 27% | 26% |
| `unshared` | 1.02 | 1.08 | `greedy+modest+hoard` | 25% | 24% |
| `heavy` | 11.5% refused | 10.6% | `greedy+hoard+doors+widen+junk` | 32.5% | **33.0%** |

Under 33 hosts, 0.4.0 sent every prompt to its part's slot, which told an entry too much. So a small new network has lost some hits.

Aged and with `peak-ram`, `agents` has 0.86 s and `documents` 0.90 (two seeds, at `02c07dc7`). In the 10 s after a sixth of the hosts vanish, p99 is 2.0 and 2.4 s (two seeds).

**The worst staller** that we wrote is `ambush`. It serves two turns, feigns to have forgotten the third, declines it late with a queue, so that its return has no rival, and then stalls.
With `hoard+doors+junk+scatter` too it gives 2.22 s, against 1.93 alone. Plain `betray` and `haggle` give about 1.5. Whole nodes have no such cheat yet.

## On real processes

One run each, on seed 11, with 40 hosts, 15 relays and 533 gateways on four shared cores. No answer was wrong or failed.

| | Median | p99 | Hits |
|---|---|---|---|
| The first `bench --age` | 0.35 | 1.67 | 72% |
| With its replay mended | 0.21 | 1.06 | 85% |
| The simulator, on that seed | 0.20 | 0.88 | 86% |
| Six `brag+picky+haggle` hosts and two lying relays | 0.32 | 1.88 | 78% |

The first replay looked like a crowd, since idle gateways had old bulletins and went on sending. The widest texts got 55, 35, 29, 22 and 19 slots, where two simulated hours give 14, 10, 9, 5 and 5,
and forty texts had four or more. It now gives 25, 25, 10, 10 and 7, and the rest two. **A real burst of drawn prompts, or a stranger who claims the lot, can do the same to a network,** and the slots take half an hour to halve.
Too few are bad too: with two for each text at the start, that seed has 0.96 s and 82%.
