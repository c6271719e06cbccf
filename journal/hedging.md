*Its rule for pins and its early, double hedge were [taken back](#readers-come-first), with most of the gains under "Results".*

# One rule for hedging

## The problem

[Races](races.md) began only after a decline or a failure, by a table of five rows, and one slot was believed that it lacked its pin. So a staller could
[name a long reading](bugs/a-staller-feigns-a-lost-pin.md), get the query back alone, and hold it for all that time: p99 was 3.2 s. One that simply accepted had 0.9 s before anyone else was asked.

An earlier prototype asked two more hosts 0.35 s after the expected reading. On real processes it took hagglers' p99 from 2.0 to 1.3 s, but on gateways short of CPU it took honest hosts' from 0.7 to 1.1 s up to 1.1 to 4.0.

## The design

[A first token has one due time](../docs/routing.md#hedges), which the gateway works out from the roster and the prompt. Declines can't put it off.

- **It runs in responsive time,** from when the request left. The prototype's ran by the clock, so each hold-up of the gateway bought two more uploads, which held it up further.
  The retry budget can't stop that, since each light gateway has ten to spend. `test_a_gateways_own_lag_brings_no_rivals` shows the first half of this. We did not run starved real processes.
- **A silent host is hedged only after an entry has echoed.** If the echo is late, the trouble is our link or the relays.
- **A request that was sent again gets one more round trip.** Among lying relays a tenth of honest attempts take over 0.45 s, and a new reader is the wrong cure for a lost share.
- **An overtaken host is heard out** until its first token. Our first version cancelled it, so no staller was ever late, remembered or probed. An existing test caught that.
- **Loaded networks need more slack.** The first version broke three tests of overload on whole nodes, which the routing simulator had not shown. So a prompt without a listed text gets 0.2 s more, and one named queue stops its hedges.
  An answer that needs jurors hedges only after a failure, so a haggler can hold a tool call for the wait that it names. **The figures below are from before these three changes.**

## Results

All are **simulated** by `lab routesim`: 80 hosts, aged, `peak-ram`, seeds 11 to 15 pooled, which nothing was tuned on. Each cell is `5e7ad0c9`, and then that with only this change. The cheats began after the ageing.
"Further" is the share of conversations that a colluder read although their first host was honest. It is what routing adds to the lot's 14 to 19%, and far less noisy than the sum.

| | p99, s | Readers | Further, % | Prefill, s a query |
|---|---|---|---|---|
| Honest | 0.63, 0.62 | 1.01, 1.01 | 0.7, 0.8 | 0.119, 0.117 |
| `modest` | 0.72, 0.70 | 1.02, 1.02 | 0.5, 0.6 | 0.129, 0.124 |
| `lie` | 0.71, 0.70 | 1.03, 1.04 | 1.8, 2.3 | 0.129, 0.132 |
| `modest+lull` | 3.17, **0.95** | 1.12, 1.12 | 0.7, 0.7 | 0.138, 0.127 |
| `modest+haggle` | 1.30, **0.98** | 1.11, 1.12 | 0.6, 0.7 | 0.125, 0.119 |
| `betray` | 1.43, **1.17** | 1.09, 1.09 | 2.0, 2.4 | 0.131, 0.132 |
| `ambush`, timed for each version | 1.44, **1.23** (worst seed 1.52) | 1.07, 1.08 | 2.2, 2.3 | 0.128, 0.132 |
| A tenth of the hosts die | 1.27, 1.22 | 1.05, 1.06 | 1.7, 2.0 | 0.138, 0.136 |
| `modest`, with `peak` | 0.93, 0.92 | 1.03, 1.06 | 0.7, 0.9 | 0.160, 0.163 |
| ... on a new network | 2.86, 2.78 | 1.18, 1.21 | 2.9, **4.2** | 0.445, 0.443 |
| ... with `spoil` | 3.61, 3.34 | 1.35, 1.69 | 9.5, **16.3** | 0.747, 0.812 |

On 20 hosts with `modest`, 91.6% and 91.0% of queries completed at three times the load, and 25.0% and 25.4% at ten times. The median at three times was 4.1 and 4.2 s.

**[The comparison on real processes](timing-0-7-0.md) came later.** Our first was cut off by a time limit that we had set too short. `experiments/routing/hedges.py` has further cases, such as overloads.
Two single runs of the new code **measured** this, on 40 hosts, two lying relays and five cores of a busy machine. No answer failed or was wrong.

| | Median | p99 | Readers | Conversations that colluders hosted |
|---|---|---|---|---|
| `brag`, seed 7401 | 0.23 | 1.08 | 1.06 | 21% |
| `brag+picky+haggle`, seed 1, on a draft whose returns waited out the expected reading | 0.27 | 1.78 | 1.17 | 13% |

The simulator has 1.02 readers for the first. Its relays don't lie, so it probably understates needless hedges.

## What stands in the way

- **Colluders read a little more, and under junk much more.** With every pin spoilt they read 35% of conversations, where they read 27%. A hedge that ignores a named reading must ask a second host whenever a slot lacks its pin.
  The cure is pins that junk can't take.
- **A staller can hide in the honest tail.** To hedge only one honest query in a hundred, the gateway must wait for the honest p99. What follows is a round trip, and a cold reading of the conversation's own text.
- **Dead homes are the same.** The slowest were left after 0.4 to 0.5 s, and then needed 0.5 to 1.8 s for that reading. Calm's p99 + 0.3 s would take a second copy of each conversation, and so a second reader.
- **The honest tail is no hedge's.** It is mostly first turns with 300 to 450 uncached tokens on slow hosts, often after a door has turned them away, and unlisted texts.
- **A host that gives one token and stops** (`drip`) has the 8 s that any stream may pause for. We did not measure it.

## What else we tried

Seeds 1 to 5, on drafts such as `experiments/routing/hedge-options.patch`. Gaps under 0.1 s are noise.

| Option | Gain | Why not |
|---|---|---|
| Three rivals at once, and 0.1 s sooner | `betray` 1.03 s, against 1.15 with two | Each needless hedge has three readers |
| Two rivals, 0.1 s sooner | `betray` 1.15 s, against 1.27 | `lie` reads 3.5% further, against 2.7 |
| Rivals only by lot | `lie` reads 3.1% further, against 3.5 | `betray` 1.33 s, against 1.15 |
| The same hedge without a listed text | | A new network has 1.5 to 1.6 readers, and colluders read 30 to 32%, not 23% |
| A clock for each host, and none for the query | | `ambush` 1.50 s, against 1.17 |
| Spares by lot after any decline | | `ambush` 1.63 s, against 1.50 |
| No rule at all for pins | | With `spoil`, colluders read 50% |
| Doors turn a listed text away only from swamped slots | Honest 0.64 s, against 0.66 | The busiest host has 2.2 times the mean, not 2.0 |
| ... and a first host may be only 0.15 s slower than the median | Honest 0.60 s | 2.4 times the mean, and hosts that deny being slow get more |

## Wrong guesses

- We meant to delete every rule about pins, and to treat listed and unlisted prompts alike. Each cost too many readers, so a smaller form of both stays.
- A query left its text's slots after a door and any decline, so one haggler could make it read the whole text. That now takes a named queue.

## Readers come first

Two rules meet here: a reading time that a host names never delays a hedge, and speed may not give colluders more to read. The design above broke the second. A tester, a model, looked for a way to keep both.

**There is none for a slot that says it lacks its pin.** An honest slot under junk and a staller send the same decline, so a gateway must wait or ask another host.

| Evidence that one host doesn't control | Why we didn't build it |
|---|---|
| The gateway's own earlier hits on the text | Light gateways have few, and under junk they come from colluders |
| Asking random members whether they are short of room | Anyone can work out a text's slots, and send junk only there |
| Asking another slot, without the prompt | A colluder says yes |

So readers win. One slot is believed again, and gets the gateway's estimate for the whole prompt, whatever number it names. That left some of the excess, and two more changes took the rest.
These are readers a query, on seeds 1 and 2, with 50 or 60 hosts:

| Each adds to the one above | `spoil` | Aged, `lie` | Aged, `betray`: p99 |
|---|---|---|---|
| The design above (`94c314ea`) | 1.69 | 1.043 | |
| One slot is believed | 1.47 | 1.043 | |
| One rival for an overdue token, and none after any queue | 1.41 | 1.038 | 1.54 |
| A listed text gets the same slack as other prompts | | 1.024 | 1.66 (one seed) |
| For comparison, races on the same networks | 1.41 | 1.028 | 1.66 (one seed) |

Rivals by lot alone changed nothing (1.044). The next table is **simulated** on 60 hosts and seeds 31 to 33, which nothing was tuned on.
Each cell is `06cc766c`, and then this routing on the networks of `94c314ea`, which also have wider slots and a new scheduler.

| | Colluders read, % | Further, % | Readers | Prefill | p99, s |
|---|---|---|---|---|---|
| `spoil` (the design above: 36.8, 16.8, 1.74, 0.85, 3.21) | 31.7, 29.2 | 11.5, 9.7 | 1.44, 1.38 | 0.90, 0.76 | 3.71, 3.32 |
| New (the design above: 23.1, 2.6, 1.21, 0.46, 2.71) | 22.8, 21.6 | 2.7, 2.6 | 1.21, 1.18 | 0.49, 0.45 | 2.81, 2.68 |
| Aged, `modest` | 18.7, 17.7 | 0.6, 0.4 | 1.02, 1.01 | 0.13, 0.12 | 1.03, 0.92 |
| `lie` | 15.7, **17.9** | 2.1, 1.7 | 1.03, 1.02 | 0.14, 0.13 | 1.04, 0.85 |
| `betray` | 15.5, **17.4** | 2.4, 1.9 | 1.08, **1.10** | 0.14, 0.13 | 1.50, 1.47 |
| `modest+haggle` | 20.8, 17.7 | 1.1, 0.4 | 1.14, 1.08 | 0.13, 0.12 | 1.59, 1.29 |
| `modest+lull` | 19.8, 19.0 | 1.1, 0.6 | 1.15, 1.13 | 0.15, 0.15 | 3.47, **3.22** |

The two higher shares are first lots (14.6 and 16.4, 13.9 and 15.9), which no hedge touches. Three seeds can't tell luck from the wider slots.

**The price is most of hedging's gain.** Feigning stallers have 3.2 s again, where the design above gave them about 1. A host that accepts and stalls is now overdue only just before it fails.
With races put back on the same networks, p99 was 1.43 s under `betray` and 1.37 among hagglers. So what is left is a little time and 0.04 readers among hagglers, and one rule for a table of five.

## What the tester tried

- **A rival was asked under a lapsed lease,** since only a query's first attempt checked that. Fixed.
- **An overtaken host could ask for the history** that its request had left out, and get it after the query had ended. Fixed. Lost shares of the request itself are still sent once more, and no ban stops that.
- An overtaken host that answers in its time is not blamed or probed, and its stream ends at its first token.
- **Small simulated overloads were no deeper,** and [late hosts get about as many prompts as before](where-the-time-goes.md#the-codes-part-and-the-machines). On 16 simulated hosts and one seed, 92.5% completed at three times the load and 24.6% at ten times, against races' 92.0% and 25.0%. Readers were 3.7 and 3.8, against 3.5 and 3.7.
- Short tool calls get past accepting, haggling and feigning stallers in 2 s on whole nodes. We did not try long ones, trusted jurors, or a starved real gateway.
- **`drip` is the best staller.** With 2 of 14 real hosts giving one token, an answer's longest pause was 8.6 s at p90 and 10.3 s at p99 (one run of 292 queries, on busy cores). All were right.
  A first token's time doesn't show it. A stream may pause for 8 s so that its host can serve an audit, and light gateways learn too little to avoid a host.
