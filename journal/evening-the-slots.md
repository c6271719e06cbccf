*Its rival beside a queue, and its margins, are [replaced](readers-and-listed-texts.md).* *Its rule of eviction is [replaced too](spreading-a-caches-losses.md).*

# Even slots, and a second rival

## The problem

[With listed texts](the-tail-with-listed-texts.md), p99 added time on an aged network was 0.95 s among honest hosts and 2.2 s under the worst staller. It is now **0.84 and 1.64 s** in the simulator. The goals of 0.5 and 1.2 s are missed.

Four fifths of the honest tail were evicted conversations. A dump of every cache showed why. Slow hosts kept contexts for over 100 s and had room to spare, while a host with many slots dropped them after 20 s,
and it dropped long ones first. Among stallers, most slow queries had met a second staller as their only rival, or had got no rival because the first named a queue.

Figures are from `lab routesim` on 80 hosts and seeds 6300 to 6303, pooled, with only the drawn users' past played. We tuned on seeds from 6200, where the honest figure reached 0.74.
**Gaps under 0.05 s are noise,** and among stallers those under 0.15 s.

## The floor

With `peak-ram`, which ends evictions, p99 is 0.63 s: half of that tail is links and doors, and a fifth the end of a document, which is never shared. So no rule of eviction can reach 0.5 s.
A throwaway model of hosts and caches, which ran a hundred times faster, chose what to try. It gave 0.80 before, 0.68 after, and 0.61 with an endless cache.

## What each change gains

| Change | p99 with it | With only it undone |
|---|---|---|
| No claim of speed counts in a slot's lot. Fast hosts had fewer slots | 0.84 | 0.94 |
| A slot for each drawn turn in 300 s, not 100 | 0.84, busiest 1.96 | 0.90, busiest 2.28 |
| A block is worth as much in a long context as in a short one, and trims are 0.3 s | 0.84, hits 86.2% | 0.87, hits 85.2% |
| A key ranks 48 hosts, not 16 | 0.84 | 0.83. Only the model showed a gain, of 0.01 |
| A short prompt with a listed text gets two rivals (`ambush`) | 1.64 | 1.94. Honest: 0.81, with 0.007 fewer readers |
| A home may read again for 0.3 s, not 0.6 (`ambush`) | 1.64 | 1.63. It is for hosts that accept and stall, and was not timed alone among those |
| One host's word of a queue keeps no rival away | | Not timed alone. Two rivals need it |
| A prompt that finds two slots crowded tries other hosts (`flash`, tuning seeds) | 1.68 | 2.00, with other differences |
| Without a listed text, a host may be 0.7 s slower than the median, not 0.35 (new network, tuning seeds) | The worst colluders read 31.1% of conversations | 33.2%. 0.4.0 has 32.0% |
| Among random hosts, weight falls with speed, not its root (new, `lie`, tuning seeds) | They read 25% | 29%. Letting a spare see 32 hosts gave that back |

## Before and after

| Aged | p99 | Hosts that read a prompt | Conversations that colluders read, % | Prefill, s a query |
|---|---|---|---|---|
| Honest | 0.95, 0.84 | 1.02, 1.03 | 16, 16 | 0.18, 0.16 |
| `modest+hoard` | 1.10, 1.02 | 1.03, 1.05 | 18, 18 | 0.18, 0.18 |
| `modest+hoard+haggle` | 1.57, 1.44 | 1.10, 1.16 | 18, 19 | 0.19, 0.20 |
| `ambush` | 2.17, 1.64 | 1.10, 1.11 | 14, 17 | 0.20, 0.20 |
| `peak-ram` | 0.65, 0.63 | 1.00, 1.01 | 16, 16 | 0.10, 0.10 |
| `flash` | 1.64, 1.65 | 1.12, 1.18 | 17, 17 | 0.28, 0.28 |
| Twice the load (40 hosts, three seeds) | 2.16, 1.82 | **1.19, 1.37** | 20, 23 | **0.34, 0.39** |
| Three times the load (the same) | 2.7% refused, 1.9% | 2.84, 2.90 | 50, 52 | 0.42, 0.40 |

So rivals cost most under heavy load, and don't deepen an overload. In the 10 s after a sixth of the hosts vanish, p99 is 2.26 s, as before. When every text is dealt anew at once it is 1.78 s, and we left that.
With churn the busiest host has 1.86 times the mean. The old figure of 2.5 counted dead hosts in the mean, and was truly about 2.1. In a flash crowd it rose from 2.0 to 2.3, the price of [not over-widening](bugs/a-burst-over-widens-a-text.md).
With `peak-ram`, `agents` has 0.76 s and `documents` 1.04.

| New network | p99 in 0.4.0 | Now | Colluders | Conversations read in 0.4.0, % | Now |
|---|---|---|---|---|---|
| `peak` | 2.40 | **2.56** | Behave | 21.2 | **22.5**, and 24.7 before |
| `peak-1500` | 0.85 | 0.85 | `lie` | 28.0 | 27.9 |
| `chat` | 0.69 | 0.61 | `modest` | 26.4 | 23.9 |
| `agents` | 2.67 | 2.15 | `haggle`, `refuse` | 31.8, 30.6 | **32.0, 31.3** |
| `documents` | Some refused | 4.48 | `betray`, `bounce` | 32.1, 31.4 | 31.3, 29.7 |
| `flash` | 3.76 | 2.40 | `greedy+hoard`, and with `modest` | 25.0, 23.0 | 23.4, 20.9 |
| `unshared` | 1.04 | 1.00 | `greedy+hoard+doors+widen+junk` | 33.2 | 31.5, and 27.5 aged |

These are means of the seeds. Shares differ by about a point between runs, so a new network is level with 0.4.0, and not shown to be under it. With `agents`, colluders who behave read 30.5%, against 27.1%.

A tester, a model, then tried 60 hosts on seeds 9101 and 9102. On a new network with `peak`, colluders read **0.4 to 3.4 points more** than in 0.4.0, under each of seven strategies. One of those had 3.2, and 1.0 on four further seeds.
Aged, they read 1 to 17 points less under five of them. With `agents`, `chat`, `documents` and `flash` they read less on a new network too, and with `unshared` as much.

## What failed

| Option | Result |
|---|---|
| Ask a further rival whenever one ends | About 0.04 s among stallers, which is noise |
| Trim more readily | 0.04 s less, but a point of hits |
| Doors go by a host's live cache, or turn more away, or twice (model) | Within 0.02 of nothing |
| Move a conversation from a full host between turns (model) | 0.04 s less, for four times the further readers and 28% more prefill |
| One slot for rare texts (model) | 0.01 s less |
| Deal slots in turn, or to the less loaded of two (model) | **0.05 to 0.13 s less.** Not built: junk listings could steer such a deal |

The last is the headroom that is left. It needs a deal that is even and yet can't be steered. We had guessed that the rule of eviction mattered most, and it was the lot.

## On real processes

**The gains are not confirmed.** `b9fbc1be` and `afd8223f` ran in turn on 80 hosts, but we allowed each run 400 s, and all of the later commit's honest and lying networks needed longer. Ageing probably takes longer now.
Among `brag+picky+haggle` hosts and four lying relays, p99 was 1.67 s before and 1.68 after on a quiet machine. On a second seed it was 1.74 and 3.14, with other tenants disturbing the later run. A third did not end.
In one traced run among lying relays, much of the tail was lost shares and their repeats, which the simulator leaves out.

With ageing bounded, 0.4.0 and `aced30c0` then ran in turn. That was spoilt too. We gave the later commit five networks at once, on six cores each, and 0.4.0 three. The cores also waited for
other tenants: 942, 2,335 and 2,250 s in the later commit's runs, and 1, 115 and 927 s in 0.4.0's. No query failed or was wrong. In the starred runs the load itself ran over 0.1 s late at the median, a line that we drew afterwards.

| p99 on seeds 6601 to 6603 | 0.4.0 | `aced30c0` |
|---|---|---|
| Honest, aged | 2.58, 2.82, 8.86\* | 8.34\*, 15.1\*, 1.04 |
| Liars, aged | 3.12, 3.47, 15.6\* | 7.06\*, 22.9\*, 1.17 |
| Stallers, aged | 3.09, 3.82, 33.2\* | 29.9\*, 68.8\*, 2.64 |
| `peak-ram`, aged | | 6.47\*, 29.3\*, 1.08 |
| Honest, new | As above | 2.76, 19.1\*, 57.9\* |
