*Its rule is replaced by that of [even slots](evening-the-slots.md).*

# Eviction beside pins: a better median, and the same tail

This replaces the rule of [eviction under lots](eviction-under-lots.md).

## The problem

Once shared texts are pinned, evicted conversations make the tail. With every text pinned and simple routing (`experiments/routing/eviction.py`, 40 hosts, seeds 1 to 4), an endless cache
gives a p99 of 0.41 s, and so does `peak-ram`. The peak's 48,000 tokens gave 0.75 s, which was no better than evicting the oldest.

| Rule | Median, s | p99 | Hits |
|---|---|---|---|
| Waits count as their cube, as in 0.4.0 | 0.14 | 0.75 | 91.2% |
| ... with the true hazard of a return | 0.14 | 0.72 | 91.1% |
| ... as their fifth power | 0.22 | 0.87 | 86.4% |
| Oldest first | 0.14 | 0.75 | 92.8% |
| Whole contexts, the longest and least likely first | 0.14 | 0.84 | 92.4% |
| ... once each has lost 0.4 s of reading, at 1/500 of a slow turn for a block | 0.14 | 0.68 | 91.0% |
| ... 0.3 s, at 1/125 | 0.14 | 0.72 | 92.0% |

We expected steeper rules to spare the tail. They were worst. On fresh seeds, the rule with 1/500 took the peak from 0.75 to 0.71 s, `agents` from 1.45 to 1.34, and `chat` from 0.70 to 0.67.

## With the real routing

`routesim --traffic peak --hosts 80 --age 7200 --seconds 120`, seeds 31 to 34. Seeds differ by 0.1 s in p99. The last row ran a few commits later, and was chosen on these seeds.

| Rule | Median, s | p99 | Hits |
|---|---|---|---|
| The cube | 0.242 | 0.97 | 86.2% |
| 0.4 s at 1/500 | 0.235 | 0.95 | 85.3% |
| **0.4 s at 0.006** | 0.217 | 0.98 | 86.7% |

Little of the gain was left, and 1/500 took one seed under the target of 85% hits. So we chose the better median and hits. Only room moved the tail:
with `peak-ram` it was 0.71 and 0.76 s on two of those seeds, with 92% hits.
