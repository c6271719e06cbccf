# Room on the way back

**Problem.** With 20 logprobs a token takes 231 bytes, and not 9. Hosts send at their own pace, and nothing counted those bytes. So a batch
[filled a user's downlink](bugs/logprobs_on_a_slow_link_fake_an_outage.md), or [slow relays](bugs/one_users_logprobs_get_other_users_refused.md).

**Choice.** A gateway limits the sum of its open answers' widths, by how late their frames come (`gateway/downlink.py`). Only what logprobs add is counted, so no other query waits.

Admission alone is not enough. An answer can't be slowed, and lasts half a minute or more, so a load that is a quarter too high builds a queue of many seconds.
So when the queue grows, the youngest answers stand down, and go on later from their signed tokens.

We tried these in simulation, with seven relays of 60 KB/s and 48 answers of 400 tokens. Two gateways asked two questions a second in all. Each row is one run.

| Signal and rule | Batch, s | Questions lost | Their p90, s | Hosts blamed |
|---|---|---|---|---|
| None | 40 | 17 of 81 | 17.6 | 19 |
| Entries' echoes | 69 | 0 | 4.8 | 9 |
| Frames' lateness, cut by a fifth each half second while it is high | 81 | 0 | 0.7 | 1 |
| The same, with one cut for each growth, by the share that isn't carried | 68 | 0 | 0.7 | 1 |
| And a start of 10% a tick, not 20% | 65 | 0 | 0.7 | 0 |
| And a queue of 0.2 s allowed, not 0.12, with milder cuts and quicker rises (chosen) | 55 | 0 | 0.8 | 0 |

On real processes, 96 answers of 1,000 tokens crossed seven relays of 1 Mbit/s. With 0.12 s they took 207 to 219 s of their 240, and another user's slowest question took 2 s. With 0.2 s they took 180, and that question 9.
Audits' uploads cause short queues there, and cuts. Rising quickly back to the last good limit won nothing that we could measure. In two runs with a second network on the same four cores, hosts were still blamed five times.

**Wrong guesses.** Echoes looked best, since no host can forge them. But the queue was at doors and middles, which serve their links in turn, so an entry's echo stayed quick. With relays of 125 KB/s that design let all 96 answers in, and lost 36 of 274 questions.
Cutting while the queue was high went on while the bytes of those that had stood down were still arriving, and ended at two answers. And a host that skips a beat stays that far behind, so only growth can count.

Relays could instead count each address's bytes. That would also bind a modified gateway, but a door or a middle doesn't know the address, and nothing there helps a slow downlink. We didn't build it.

**Costs.**

- A batch starts with about nine such answers, and adds a tenth each quarter second. On quick links, the last of 48 ended after 15 s, where each takes 10.
- A slow way is about two thirds used.
- An answer that stands down may go on at another host, which then reads its prompt. A relay can feign the queue, so that happens at most twice to a query.
- Plain answers still aren't counted. A thousand at once take about 6 Mbit/s (computed).
