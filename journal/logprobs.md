# Logprobs

**Problem.** Classifiers and evaluations ask for `logprobs`, and were refused. A host could make them up at no cost, and a candidate's text is one more place for a link.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| Which distribution | The model's own, before penalties, masks and temperature | The one that is drawn from. Its cut-offs are as noisy as the logits, so an honest error there could be endless |
| How a number travels | Minus the logprob, as the bits of a half-precision float | Fixed steps, which round a nearly certain token to 0, or a float, which can be NaN or positive. The gateway refuses other bits, since jurors couldn't decode them, and their host would never be judged |
| A candidate's text | As a token's: from the vocabulary, or padded to the longest until the gateway has that | Waiting for the vocabulary, which is one more state of a query, and a fetch that must not be linked to the prompt |
| How a wrong one counts | As its token's spread, so all grades and excuses apply as they are | A tolerance of its own. `Model` is hashed, so every model would need calibrating and a vote again |
| How they are held | The reply asks for the tokens of the text that it is about to send | Passing them through the renderer, the translator and the hold-back, each of which delays or drops text |

The text is a copy of what the model wrote, from the end of any thought to the first call. So the gateway finds its start once, and then counts characters. Prose after a call has no logprobs, and neither has a thought.

Without the vocabulary, a candidate's text is the host's word. One that has a trigger then holds the answer. Doing that always would hold many honest answers for a candidate such as `</`, and no token of a vocabulary is an address.

An answer is cut at 800 KB, because a transcript must reach a juror beside a request of 1 MiB.

**A query without them** has the same frames and does no more work in the model. Its request has one more byte, and so has each token of its transcript. `omit_defaults` was meant to save that, but msgspec 0.23 writes all of an array's fields.

**A query with 20** costs its host 0.3 ms a token at a vocabulary of 49,152, and 0.8 ms at 128,256. Through OpenAI's client, SmolLM2-135M wrote [3 to 10% slower](speculation.md#figures) with them.

## What a nat should count for

Honest answers with 20 candidates were written four at a time, and read by a juror in one pass. All figures are from one busy Xeon.

| | Tokens | The fingerprint's spread: median, most | The token's own error in nats: median, most | The worst candidate's: median, 99th percentile, most |
|---|---|---|---|---|
| SmolLM2-135M | 3,757 | 0.09, 0.23 | 0.01, 0.49 | 0.19, 0.53, 1.20 |
| SmolLM2-360M | 1,864 | 0.07, 0.19 | 0.01, 0.40 | 0.17, 0.49, 0.75 |
| Granite 3.3 2B | 988 | 0.05, 0.20 | 0.01, 0.55 | 0.20, 0.67, 1.41 |

| The worst answer's share of either tolerance for spread, if a nat counts for | 0 | 1/8 | **1/4** | 1/3 | 1/2 | 1 |
|---|---|---|---|---|---|---|
| SmolLM2-135M | 0.70 | 0.70 | **0.72** | 0.78 | 1.04 | 2.07 |
| SmolLM2-360M | 0.67 | 0.67 | **0.68** | 0.74 | 1.09 | 2.18 |
| Granite 3.3 2B | 0.58 | 0.58 | **0.64** | 0.80 | 1.20 | 2.40 |

A quarter of a nat is weak where it matters most: 99% told as 50% is only 0.7 nats. So the error in the chance counts too, if it is more.

## Honest and false ones

`experiments/real_models/logprobs.py` used other seeds, and both rules. Usual answers have up to 1, 8 or 64 tokens, and 20 candidates.

| Honest answers that pass, and the worst one's share of a tolerance | Without logprobs | With them |
|---|---|---|
| SmolLM2-135M, usual | 100 of 100, 0.65 | 100, 0.66 |
| ... short crafted requests | 99 of 100, 1.18 | 99, 1.18 |
| ... after a run of 1,900 words | 13 of 24, 8.25 | 13, 8.25 |
| SmolLM2-360M, usual | 40 of 40, 0.84 | 40, 0.84 |
| ... short crafted requests | 39 of 40, 1.58 | 39, 1.58 |
| Granite 3.3 2B, usual | 48 of 48, 0.57 | 48, 0.76 |
| Granite 3.1 1B-A400M, usual, with provisional tolerances | 24 of 24, 0.43 | 24, 0.43 |

The rest were doubts, with or without. Granite 3.3 has the least room left, and no other kind of machine has been tried.

| Pass / doubt or slip / drift or fail | SmolLM2-135M | SmolLM2-360M | Granite 3.3 2B, its first 12 | Granite 1B-A400M |
|---|---|---|---|---|
| `invent`: the token first, and a nat between ranks | 0 / 59 / 41 | 0 / 28 / 12 | 0 / 8 / 4 | 0 / 17 / 7 |
| All 2 nats too low | 23 / 42 / 35 | 0 / 30 / 10 | 0 / 8 / 4 | 14 / 10 / 0 |
| 1 nat | 31 / 64 / 5 | 10 / 24 / 6 | 1 / 7 / 4 | 23 / 1 / 0 |
| Half a nat | 73 / 27 / 0 | 18 / 21 / 1 | 4 / 5 / 3 | 24 / 0 / 0 |
| A quarter | 99 / 1 / 0 | 39 / 1 / 0 | 6 / 6 / 0 | 24 / 0 / 0 |

None of these invented answers passes, but only one of 24 or more different tokens can suspend or drop its host, as with fingerprints.

## Probes

At first probes asked for none, so a host that lied only in short answers' logprobs passed all that its doubts brought.

| Option | |
|---|---|
| Some jurors ask, by lot | Too few see the lie for a quorum. Nor do enough see a cheat that is honest whenever logprobs are asked for |
| All ask in some rounds, by the ledger's coin | The host sees the coin too |
| **A juror whose probe has passed asks again, with logprobs** | Every juror sees both kinds. A doubted honest host answers twice as many probes |

The second probe asks for 1 to 23 tokens, since a user's longer answer suspends by itself, and for 1 to 20 candidates. A stall on it counts for nothing: the host has just answered, and candidates can be too large for a slow link.

`logprobs.py --kinds probe` gave SmolLM2-135M 175 such requests, on new seeds. All honest answers passed, the worst at 0.60 of a tolerance. Of as many invented ones, 9 passed,
154 would count toward a suspension, and 12 toward a drop. The suspension itself was tested with the stand-in, in simulation.

## Limits

- **A probe's wording gives it away,** so a cheat can answer it honestly, or stall on the second. That is the limit of any cheat that knows probes.
- **A one-token answer,** as a classifier asks for, can be about 2 nats off and pass, [if its chances are within 20 points](#no-more-than-a-near-tie).
- **Before a gateway has the vocabulary,** a token with 20 candidates takes up to 5.5 KB. A new path can then catch up on only 44 tokens, and past that another host continues the answer.
- The prompt's logprobs, which lm-eval's multiple choice needs, are still refused.

## A tester's attempt

The tester was a model.

- **The first limit was a count,** of 65,536 logprobs at 14 bytes each. But a prompt chooses the candidates: after deep indents, SmolLM2-135M's took 25 bytes. An honest answer could so overrun its transcript, and a gateway blames that on the host.
  The rule that ends an answer now counts bytes, and replaces the count.
- **Candidates weren't counted** in the memory that gateways and jurors allow for cases, though each is an object. Now they are.
- **Probes** asked for none. [Now they do](#probes), and in short answers.
- **Held:** 48 honest answers of SmolLM2, with 3 to 20 candidates and with stops, penalties or a schema, passed, as did their next turns. Reading found no way to get a token ahead of its text.

## No more than a near tie

Was what passes more than the limit for near ties? It was. A chosen token may be 0.8 nats behind, which moves a chance by 20 points at most. But a chance counted only as a spread, so a lone token's could be off by 35 to 76 points, by the model (computed).
A classifier's 99% could be told as 50%, and pass even if every answer was audited.

| Honest error in a chance, in points | Tokens | Median | 99th percentile | Most |
|---|---|---|---|---|
| SmolLM2-135M, usual | 1,772 | 0.6 | 6 | 12 |
| SmolLM2-360M, usual and probes | 1,597 | 0.5 and 1.2 | 5 and 6 | 9 |
| ... short crafted requests | 1,998 | 0.7 | 8 | 22 |

| Option | Outcome |
|---|---|
| Count a chance three or four times | The limit would still differ by model. At four, one of 40 honest probes was doubted, and 4 of 40 crafted requests, where 1 had been |
| **A chance that is off by over a quarter of the margin's tolerance puts its token just beyond the spread's** | Below that nothing changes. Such a token is read again, and if it stands, its answer is doubted |

| Usual answers that pass, with `--seed 9` | Honest | A quarter of a nat low | Half | 1 | 2 |
|---|---|---|---|---|---|
| SmolLM2-135M, of 60 | 60 | 34 | 23 | 18 | 15 |
| Granite 3.3 2B, of 24 | 24 | 8 | 5 | 2 | 1 |

The earlier table, on other seeds, had 99% and 73% for SmolLM2-135M's first two lies. Long answers with such lies can now suspend or drop their host. All 60 honest probes passed too.
What still passes has no chance off by more than in a near tie, and the threat model states it there. SmolLM3, a model with experts and other machines were not measured.
