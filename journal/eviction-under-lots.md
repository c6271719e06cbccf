# Eviction trades the median for the tail, and no rule did better

*Its rule is replaced by [eviction beside pins](eviction-beside-pins.md).*

## The question

With routing by lot, 17% more cache took the peak's p99 from 0.70 to 0.61 s in a prototype. So a better choice of what to evict might be
worth as much. The rule is that a block is worth its rate of use, times a power of the wait that its loss would leave.

## What was tried

`routesim` at the peak, 150 hosts, means of seeds 1 to 4. Differences of 0.03 s in p99 are noise.

| Rule | Median added, s | p99 | Hits |
|---|---|---|---|
| Oldest first, by idle time alone | 0.148 | 0.99 | 0.923 |
| Power 0: by the rate of use alone | 0.149 | 1.07 | 0.918 |
| Waits count up to 0.35 s | 0.170 | 0.94 | 0.915 |
| **Power 2, with waits counted from 0.13 to 0.6 s, as before** | **0.184** | **0.84** | 0.908 |
| Waits count up to 1.2 s | 0.187 | 0.87 | 0.904 |
| Shared parts weigh 0.4, or 2, times as much | 0.181, 0.186 | 0.81, 0.84 | 0.911, 0.908 |
| The true hazard of a return, in place of its chance over the time idle | 0.190 | 0.83 | 0.905 |
| That, with power 4 from 0.35 to 0.9 s | 0.197 | 0.79 | 0.900 |
| Waits count from 0.03 s | 0.210 | 0.81 | 0.889 |
| Power 4 | 0.215 | 0.78 | 0.885 |

All lie near one curve: trimming a little from many conversations slows the usual query, and spares the unlucky one. We had expected the
hazard to help, since the present estimate undervalues a conversation that has been idle for a minute by a factor of nearly three. It gained nothing.
The rule stays, because the median has a target too, and the gain of 0.05 s would use all of its room.

## Can the learning go?

A host learns its users' usual pause, and the share of turns that have a next one. A fixed worth of 1 / (15 s + idle)³ would delete that class.

| Traffic | Learned: median, p99 | Fixed |
|---|---|---|
| The peak (as above) | 0.182, 0.84 | 0.181, 0.83 |
| `chat` (80 hosts, seeds 1 and 2, as are the rest) | 0.147, 0.59 | 0.145, 0.57 |
| `agents` | 0.142, 1.55 | 0.162, 1.52 |
| Agents from Mooncake's trace | 0.155, 4.02 | 0.184, 3.97 |
| Long pauses from Mooncake's trace | 0.205, 1.24 | 0.205, 1.30 |

It ties on the traffic that it was fitted to, and costs agents 14 to 19% of their median. The learning stays.
