# Repairing sooner

**Two small wastes are gone, and the paths' tail is as long as it was.** Quicker repairs take about 0.1 s from its p99, which is worth at most 0.06 s of the whole. Both designs that do so broke tests of overload, and stay in `experiments/`.

## The problem, and what could be won

[At full size](where-the-time-goes.md#the-missing-hits-6c503345) a query's paths took 0.22 s, and 0.81 s at their own p99. These are **computed** from that run's 246,000 traced queries, by taking time from each and ranking them again.
The run had a popular text at two boasters, so its tail has more detours than it should.

| If | p99 added seconds |
|---|---|
| As it ran | 2.16 |
| No winning attempt's paths took over 0.3 s | 1.98 |
| Each repeat were 0.07 s sooner, and each second round 0.19 s | 2.10 |
| Choosing each further host took no time | 2.13 |
| Queries that met a staller took no time | 2.12 |
| ... or those that gave up a host as silent or absent | 2.15 |

## What was landed

**A spare is chosen in 2 ms, and not 12.** The traces had about 20 ms between a decline and the next request, and again before each rival. A gateway asked of some 40 candidates whether each may be used, and that draws its jury.
It now asks only of one that would win. That was **measured** on one gateway with a roster of 3,000 hosts, as the median of 200 choices, of which 199 were fast hosts both before and after. So it should win most of the table's 0.03 s.
The price is that an unusable host which would have lost anyway counts among the 32 that are looked at.

**A repaired request gets its second round trip.** [Hedges](hedging.md) allow for that, but a host was called late first, by a clock that did not. So a relay that dropped one share had an honest host blamed and probed, and the prompt went to up to three more readers.
The late host usually won all the same, so this saves readers and bytes, and no time that we could measure. **A staller that feigns a lost share gains about 0.3 s by it.** We did not write that cheat.

## The method

Whole nodes run in the **simulated** world, as [before](keeping-routes.md#the-method): 60 relays, of which nine lie and three are slow, 120 hosts and 120 gateways. Links now have jitter, which gives the full size's median.
A sixth of the requests take two shares. A row is 18,000 queries on seeds 1 to 6, **which we also explored on.** Gaps under 0.04 s at p99, or a point of linking, are noise.
"Linked" is the share of queries with a colluding entry and a colluding door. "Tied" is the share with a colluding entry and reader.

| Gateways that forget before each query | Paths: p90, p99 | With detours: p99 | Called late, % | Repeats, % | Readers | KB | Cells | Linked, % | Tied, % |
|---|---|---|---|---|---|---|---|---|---|
| Before | 0.44, 0.84 | 0.92 | 1.22 | 15 | 1.031 | 13.6 | 30.5 | 14.0 | 5.2 |
| **A second round trip** | 0.44, 0.82 | 0.91 | **0.27** | 15 | **1.017** | **12.4** | 28.8 | 14.3 | 5.3 |
| ... and hosts speak within 0.1 s | 0.43, 0.79 | 0.91 | 0.31 | 14 | 1.018 | 12.5 | 29.6 | 13.1 | 5.7 |
| ... or within 0.05 s | 0.41, 0.75 | 0.86 | 0.35 | 29 | 1.017 | 13.3 | 33.5 | 14.0 | 4.9 |
| ... or at once, and the gateway times the repeat | 0.42, 0.72 | 0.85 | 0.32 | 29 | 1.016 | 13.5 | 39.2 | 13.6 | 5.4 |

Colluders read 14.6% of queries in the first row, and 14.4% in the second. The next table has answers of 60 tokens, and each row has the second round trip.

| Gateways that remember | Paths: p90, p99 | With detours: p99 | To the first token: p99 | Repeats, % | KB | Cells | Linked, % | Tied, % |
|---|---|---|---|---|---|---|---|---|
| The product | 0.39, 0.82 | 0.89 | 1.58 | 13 | 15.1 | 40.0 | 11.0 | 4.5 |
| A. Hosts always speak within 0.05 s, and the first wait is 0.15 s shorter | 0.36, 0.73 | 0.79 | 1.52 | 29 | 15.7 | 44.1 | 11.8 | 4.5 |
| B. Only a lone share is acknowledged so soon | 0.37, 0.78 | 0.85 | 1.58 | 30 | 15.8 | 41.8 | 11.5 | 4.9 |
| ... and the first wait is shorter if one path is left | 0.36, 0.72 | 0.81 | 1.54 | 29 | 15.6 | 41.6 | 11.1 | 4.8 |
| Entries are ranked by their last 20 paths | 0.38, 0.83 | 0.89 | 1.57 | 13 | 14.9 | 39.7 | 11.5 | 5.0 |
| *A bound: gateways know which entries lie* | 0.39, 0.83 | 0.89 | 1.58 | 13 | 14.9 | 39.8 | 11.2 | 5.2 |

## Why A and B stayed out

Both keep the rules: a repeat meets no further relay, and a host could always ask for one at once. Both double the repeats, since honest shares are often 0.05 s apart. So both leave the first path open, and keep a conversation's routes if two of the first paths speak.

**[A](../experiments/speaking-sooner.patch)** must also have doors call a host quiet after 0.35 s, or a paused host gets a second upload. A host that stalls for so long then loses its conversations, which we couldn't measure at full size.
Three tests of paused hosts and slow jurors failed or changed their outcome, and one ran out of CPU. One of the three passed with other random keys, so they may be chance. But trying constants until they pass would prove nothing.

**[B](../experiments/acknowledging-sooner.patch)** has nearly all of that gain, with no further frame in calm. Three tests of overloaded clubs failed: one served 74 calls where it must serve 74.1, one refused a tool call, and in one six queries ran out of time.
The first two pass with the lone share's wait back at 0.1 s. We did not find whether needless repeats cost a club that much, or only move the draws. That is the next thing to find out.
The shorter wait for a last path may be worth landing alone, but we did not measure it alone.

## Wrong guesses

- **That a gateway remembers its entries badly.** One silent failure fades to nothing, and a success halves the score. Yet knowing the liars gains nothing.
- **That relays' throttles hold frames at full size,** since they begin at 250 KB a second and a relay sends 356. Of 39 that we looked at, all but two had risen to over 1.8 MB. In a model a throttle holds a share for 13 ms at p99.9.
  That model collapsed when a tenth of the probes were 0.1 s late, which we did not try on real relays.
- **That a return after a decline should keep its routes.** It gained nothing, and the host reads meanwhile anyway.
- A third share in the second round, and a double strike for an entry that states its own fault, were within the noise. So was acknowledging only long shares sooner.

Relays dial each other ahead, an awake gateway keeps its entries linked, and no first token is gathered or paced. So by reading, no handshake or batch is on a query's way. Fetching a listed text had a p99 of 0.02 s. We did not time a resting gateway's first query.

## Stallers

[Without complaints](deleting-complaints.md), real processes **measured** this, with `experiments/main_job.py --cases stallers --seed 8301` on six cores of a busy machine. 0.7.0 had 1.36 to 1.57 s, on other seeds.

| One run each | Median | p99 | Readers | Conversations that they read, % | The load's lag: p99 |
|---|---|---|---|---|---|
| `c5dda91c` | 0.27 | 2.01 | 1.13 | 8 | 0.13 |
| `f4ec3253`, while a test suite shared its cores. Processes waited for one 65% of the time, against 21%, and 15 queries were refused | 2.07 | 40.2 | 1.06 | 7 | 1.41 |

**We won none of that back.** In the first run 5% of queries met a staller, and all of the slowest 26 were detours, of 1.9 s on average. So p99 is what a meeting costs.

- **The wait has no slack.** At full size a haggler was left 0.55 s after the wait that it had named. Honest hosts that had named 0.5 to 1 s were 0.30 s past it at p90, 0.40 at p97 and 0.50 at p99.
  Each tenth of a second sooner would so bring further readers to several in a hundred of honest returns.
- **We found nothing else that can't be forged.** These were reasoned about, and not built:

| Evidence | Who forges it |
|---|---|
| A door counts circuits that were cancelled before an answer | Colluding gateways cancel their own, at honest hosts |
| A door turns away from hosts that complete nothing | No one can frame a host so, but a staller completes its friends' queries |
| A host shows that it is reading | A gateway has no model to check that with |
| A gateway's own memory, for longer | No one, but among 3,000 hosts it seldom meets one twice |

## What stands in the way

A repair is a second round trip, so it takes 0.45 s at best. About 1 request in 100 is not heard in its first round, so p99 lies among the second rounds, at about 0.7 s at best.
Only [a threshold of one](keeping-routes.md#what-was-not) or [a third share](the-tail-of-the-paths.md#the-options-each-alone) goes lower, and both are ruled out.
