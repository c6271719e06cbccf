# How many paths, and how answers come back on them

*Paths have since gained [a middle relay](the-middle-relay.md). The code, scripts and commands named here are those of commit `707f28b`.*

`experiments/routing/paths.py` runs whole nodes in the simulated world: 100 relays, 100 idle hosts and 200 gateways.
Links take 5 to 100 ms, and five of the relays add 500 ms. Prompts are a few tokens long, so every wait is the
overlay's own. Model time is emulated.

## The first token

`python experiments/routing/paths.py first`, with 4,800 queries a row. Gateways don't remember slow doors unless stated,
because these few gateways with their many queries would learn far more than real ones.

| Entries | Shares | p50, s | p90, s | p99, s |
|---|---|---|---|---|
| The first three that work | Wait for all 3 | 0.17 | 0.65 | 0.77 |
| | 2 of 3 | 0.13 | 0.19 | 0.65 |
| | 2 of 3, remembering slow doors | 0.12 | 0.19 | 0.65 |
| | 2 of 4 | 0.11 | 0.16 | 0.23 |
| Slow ones are passed over | Wait for all 3 | 0.16 | 0.62 | 0.71 |
| | **2 of 3** | 0.12 | 0.18 | **0.27** |

I expected 2 of 3 to hide slow relays by itself. It hides them at p90 and not at p99. A path has two relays, so one path
in ten is slow, and two of three are slow for 2.7% of queries. Learning doors doesn't help: one user in seven has a slow
entry for good, and that uses up the one slow path that a query can ignore.

There were two cures. A fourth path costs a third more shares and gives colluders a fourth entry. Passing over an entry
whose own link is 0.3 s slower than the others costs nothing for each query, and no host or door can trigger it. That
leaves two slow doors, in 0.7% of queries, which is only just under p99. The second was built. If more than about 6% of
relays are slow, the p99 will jump to 0.65 s again, and 2 of 4 is the remedy.

## The rest of the answer

`python experiments/routing/paths.py answers`, with 200 answers of 300 tokens a row. Messages are counted on every link,
shares included. The pause is an answer's longest gap in the text. A lost path goes silent 3 s into the answer, with no
word from any relay.

| Tick, s | Ticks a frame | Sent on | Messages | KB | Pause p50 / p99, s | With a path lost |
|---|---|---|---|---|---|---|
| 0.2 | 1 | Every path | 362 | 205 | 0.20 / 0.22 | 0.20 / 0.27 |
| 0.2 | 1 | The first path to arrive | 157 | 91 | 0.20 / 0.22 | 0.20 / 4.01 |
| 0.2 | 1 | Each in turn | 139 | 83 | 0.24 / 0.60 | 0.39 / 0.60 |
| 0.1 | 1 | Each in turn | 251 | 144 | 0.15 / 0.20 | 0.20 / 0.30 |
| 0.4 | 1 | Each in turn | 83 | 80 | 0.44 / 0.82 | 0.79 / 1.20 |
| 0.2 | 2 | Each in turn | 86 | 82 | 0.20 / 0.35 | 0.20 / 0.30 |
| 0.2 | **4** | **Each in turn** | **61** | 78 | 0.20 / 0.34 | 0.20 / 0.30 |
| 0.2 | 4 | Every path | 128 | 114 | 0.20 / 0.22 | 0.20 / 0.22 |

One path is smooth until it dies, and then the text stops for 4 s. (Its count is a little high here, because the
gateway replaces the paths that it finds silent.) Every path is smoothest, at 2.6 times the messages. Taking turns with
a frame every tick shows the paths' different delays as jitter, and a lost path and a slow one together cost three ticks.

Fewer frames turned out both cheaper and smoother, which I had not expected. With several ticks to a frame the gateway
holds text back and plays it out on every tick, and that buffer covers a late or lost frame. Its price is that text in
the middle of an answer is shown later. The first and last tokens are not. With a path lost, 99% of answers never paused
for over two ticks, and the worst of the 200 paused for 0.71 s.
