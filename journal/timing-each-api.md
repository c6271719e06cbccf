# Timing each feature through each API

**Problem.** The benchmark sends only chat completions, so another API, or a large input, could be slow or wrong unseen.
A model that wrote none of the product made these checks.

**Method.** `experiments/api/timing.py --seed 1 --commands status pause resume` runs six relays, six hosts with no pacing
and a gateway. It asks through the official clients, and compares each answer with `hearthnet reference`. All shared two
cores of a busy machine. A cell has the median and the worst of three times in ms, whole / streamed. Sizes are in tokens,
and `scripts` is text that is not Latin. Every answer was right.

| Case | chat | responses | messages | ollama | completions | generate |
|---|---|---|---|---|---|---|
| short | 27, 32 / 15, 23 | 51, 151 / 20, 137 | 37, 121 / 122, 125 | 18, 23 / 17, 19 | 11, 19 / 17, 121 | 22, 24 / 21, 23 |
| 12,000 of prose | 100, 258 / 67, 101 | 203, 263 / 235, 303 | 109, 153 / 148, 153 | 159, 206 / 175, 288 | 168, 179 / 60, 252 | 89, 89 / 86, 91 |
| 120,000 of prose | 118, 1219 / 103, 633 | 175, 368 / 76, 252 | 145, 373 / 136, 408 | 205, 398 / 117, 175 | 128, 230 / 129, 145 | 148, 268 / 132, 154 |
| 120,000 of code | 60, 90 / 92, 156 | 95, 128 / 53, 107 | 104, 415 / 41, 126 | 150, 400 / 39, 104 | 199, 482 / 306, 373 | 48, 90 / 44, 69 |
| 120,000 of scripts | 76, 414 / 69, 117 | 48, 407 / 70, 72 | 49, 52 / 67, 68 | 62, 77 / 72, 141 | 92, 432 / 71, 429 | 66, 76 / 48, 405 |
| 1,001 messages | 66, 168 / 47, 174 | 44, 46 / 47, 60 | 58, 60 / 50, 54 | 48, 55 / 44, 60 |  |  |
| 10,001 messages | 290, 415 / 392, 432 | 413, 434 / 437, 673 | 416, 430 / 441, 442 | 412, 459 / 289, 398 |  |  |
| 10,000 out | 55, 56 / 157, 157 | 64, 96 / 64, 166 | 57, 71 / 53, 64 | 54, 64 / 55, 67 | 68, 82 / 57, 62 | 59, 143 / 59, 140 |
| 10,000 out, hold calls | 56, 151 / 49, 58 | 56, 74 / 47, 51 | 42, 56 / 56, 64 | 59, 148 / 42, 45 | 43, 46 / 38, 41 | 44, 55 / 43, 47 |
| system, private | 23, 23 / 15, 18 | 17, 19 / 18, 137 | 17, 27 / 17, 18 | 21, 136 / 18, 19 |  |  |
| system, own | 17, 18 / 13, 15 | 13, 17 / 14, 14 | 12, 14 / 17, 50 | 16, 27 / 14, 17 |  |  |
| system, public | 22, 24 / 21, 27 | 23, 24 / 22, 25 | 22, 22 / 28, 139 | 24, 26 / 19, 20 |  |  |
| tools: 1, auto | 28, 45 / 30, 32 | 42, 135 / 36, 63 | 27, 30 / 42, 134 | 35, 131 / 30, 32 |  |  |
| tools: 100, auto | 161, 164 / 46, 54 | 49, 177 / 60, 64 | 46, 61 / 54, 57 | 49, 57 / 40, 57 |  |  |
| tools: 500, auto | 87, 145 / 79, 86 | 126, 288 / 163, 342 | 78, 266 / 78, 106 | 77, 92 / 85, 112 |  |  |
| tools: 1, required | 46, 142 / 37, 137 | 31, 31 / 39, 42 | 32, 33 / 30, 35 |  |  |  |
| tools: 100, required | 52, 53 / 48, 51 | 57, 170 / 60, 69 | 51, 182 / 62, 87 |  |  |  |
| tools: 100, step 2 | 61, 180 / 63, 176 | 59, 65 / 86, 190 | 67, 92 / 63, 73 |  |  |  |
| tools: 100, step 1001 | 219, 265 / 207, 245 | 202, 382 / 224, 234 | 215, 251 / 201, 244 |  |  |  |
| tools: 1, 120,000 of code | 163, 252 / 189, 401 | 176, 379 / 193, 215 | 183, 185 / 123, 196 | 435, 466 / 89, 126 |  |  |
| schema of 3 | 13, 19 / 17, 116 | 18, 21 / 17, 25 | 17, 114 / 16, 19 | 13, 20 / 17, 21 |  | 17, 18 / 16, 116 |
| schema of 300 | 41, 42 / 44, 46 | 47, 155 / 45, 73 | 43, 162 / 43, 46 | 149, 157 / 45, 50 |  | 44, 46 / 38, 41 |
| n: 16 | 176, 227 / 143, 215 |  |  |  | 133, 176 / 140, 178 |  |
| n: 16, 120,000 of prose | 312, 462 / 337, 406 |  |  |  | 613, 890 / 545, 885 |  |
| 16 prompts |  |  |  |  | 93, 143 / 167, 171 |  |
| 128 prompts |  |  |  |  | 1148, 2251 / 3113, 5009 |  |

| Step | ms |
|---|---|
| count_tokens, 10 of prose | 3, 4 |
| count_tokens, 120,000 of prose | 5, 5 |
| count_tokens, 120,000 of code | 6, 7 |
| count_tokens, 120,000 of scripts | 6, 9 |
| status | 459, 534 |
| pause | 1462, 2622 |
| resume | 2057, 2062 |

With `trusted_jurors`, one required call took 25 to 34 ms. Joining by an invitation link took 5.2 and 7.8 s. An install from a git URL served the official client.

In one run, 32 embeddings took 0.55 s, and 320 took 5.3 to 5.7 s, through either API. The first took 1.3 s, with loading.

## Gaps

No API stands out, and ten times the input takes at most about ten times as long, except for a streamed list of prompts.
**These remain:**

- 128 streamed prompts took 3.1 s, where whole ones took 1.1. In an earlier round, both took 0.95 s.
- 10,001 short messages take four times as long as one longer text. Parsing them takes about 95 ms, and routing's outline
  70. The parser has no hot spot. Half of the outline is `_essence`, which reads each earlier answer for thoughts and calls.
  Looking its 5,000 turns up one at a time took the gateway 20 ms more, and one pass now takes 0.3. That is a tenth of the gap to 0.4.0,
  which took 154 to 221 ms in one later run on the same cores.
- With `auto`, jurors don't read a conversation's first prompt early. That is chosen, since the answer may need no juror,
  and then none should have read it. Hosts with no pacing can't show what it costs.

## Upgrades

Each of the four releases was installed from a clone, and founded a network of four relays and six hosts with `card` and
`network create`. It answered, and had a vote open. Then it was upgraded by the founder guide's steps, without the `llama`
extra. All four answered alike 9 to 14 s after the start, and kept their number, hosts, vote and join link. None had a verdict:
`tests/release/` covers those.

Two of the four then took 60 s to stop. In the one whose logs were read, a gateway had outlived its relays. A gateway waits
`drain_seconds` for open audits, which is the likely cause. So the guide now says to stop gateways first.

## Files that people write

Settings, a join file, a card, a genesis, a model's description, a workload and a request for `reserve-text` were each
rewritten in some dozens of ways, as editors and people do, and given to their readers. No misreading or crash was seen,
and the refusals that were read name the field or the place.
