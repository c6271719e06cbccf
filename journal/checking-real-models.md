# Checking real models

*The code, scripts and commands named here are those of commit `707f28b`.*

## The problem

Two honest runs of llama.cpp differ by about 0.09 in every logit, because 8-bit activations round differently whenever
the order of a sum changes. A check must sit above that, below the cheapest useful cheat, and out of reach of an accuser
who picks the prompt. The scripts named here are in `experiments/real_models/`.

## Which logits to sign

The starting point was the top 8 logits with their ids. That lets the host choose the ids, so a juror would also have to
check that they are distinct and near the top, with one more noisy tolerance. The alternative is tokens picked by seed
and position. `fingerprint_designs.py` ran both on 20 answers of 48 tokens, against SmolLM2-360M at 8 bits:

| Host | Top 8: answers' mean spread | worst token | Keyed 16: mean spread | worst token |
|---|---|---|---|---|
| Honest | 0.070-0.093 | 0.32 | 0.081-0.104 | 0.26 |
| Q4_K_M | 0.28-0.41 | 1.86 | 0.35-0.47 | 1.23 |
| Two layers dropped | 0.66-1.14 | 5.2 | 0.67-0.96 | 2.8 |
| 135M | 1.2-1.8 | 7.4 | 2.4-3.3 | 6.3 |

Keyed tokens separate as well (3.3 times between the worst honest and the best 4-bit answer, against 3.0) and need no
ids. Thirty-two were no better than sixteen. One byte a logit, modulo 8, is enough, so a fingerprint is 16 bytes.

## Noise and the nucleus

Hashing noise for each candidate token needs a cut-off to be cheap, and every cut-off is an edge on which honest
machines disagree. Instead the noise is a window on one fixed table of a million Gumbel values: one vector addition
covers the vocabulary. Top-p remains an edge, so the margin counts how far a token is from crossing it, by rank or by
mass. A test perturbs logits by 0.1 and requires a margin of at most 0.2, for top-p from 1e-9 to 1.

## Where doubt ends and proof begins

The first rule was that twice any tolerance is proof. It convicted none of 2,016 honest answers, and put two in doubt.
It was still wrong. A hill climb over prompts (`attacks.py smollm2-135m frame`) reached a margin of 0.92 within 476
queries, which was 80% of proof. Greedy sampling after a prompt of repeated words did it. Jurors who prefill the same way
agree with each other, so a jury would not have averaged that out. An accuser with a day to spare might have won.

The margin's floor went from 0.5 to 0.8 and its proof to three tolerances, which is 2.4 logits. The mean margin's went
from 0.01 to 0.015 and four tolerances. This was decided with the first 912 honest answers in view. It only loosens the
rule, so the result under the first rule is the independent one. The mean spread kept its factor of two: a climb aimed
at it alone reached 0.12, which ordinary prompts exceed, and 4-bit weights sit just past that line.

The price is that a cheat on a tenth of the tokens is proven by 4 of 16 short answers, and a dropped system prompt by 7
of 16. Both then rest on the jurors' own probes. Probes had no system message at first, and would have cleared the
second cheat for ever. Most now have one.

## The mean margin

A host that runs the real model once over a cheap draft knows every true fingerprint, and can keep any draft token whose
margin is under the tolerance. Against the largest margin alone it could do so at every position. The mean margin gives
it a budget for the whole answer instead. The `fixup` cheat spends 70% of that budget and passes 16 of 16, with 6.4%
of its tokens differing from the juror's. This remains open. What it gains is a somewhat higher acceptance rate than
exact speculative decoding, which is honest, would give it.

## Not built

A juror could measure how chaotic a prompt is by scoring it twice in different batch shapes, and scale the tolerances
by that. It would answer framing at its root. But two passes are often identical to the bit, so it needs a dependable
way to perturb one.

## Later figures

These are of commit `f24ba0d`. Of the 82 templates in llama.cpp's source, 75 render a chat, and ten lay out tools themselves. A
chat has llama.cpp's own tokens on 18 of its 19 vocabularies, all but BERT's.

The figures are from a busy AMD EPYC, whose other load moves times by a fifth. The scripts are in `experiments/real_models/`, and `network.py` is there at `a24d7ab`.

| `honest.py`, on unseen prompts | Passed | Worst share of a tolerance |
|---|---|---|
| `smollm2-135m` | 64 of 64 | 69% |
| Granite at Q4_K_M, against a 16-bit copy, both ways | 128 of 128 | 68% |
| Q4_K_M served as `smollm2-135m` | 0 of 64 | 532% |
| Q3_K_M served as that Granite | 7 of 48 | 571% |

| `speed.py` on `smollm2-135m` and one core: tokens a second, host / llama-server | Greedy | `top_p` 0.9 |
|---|---|---|
| One stream, prompt of 32 | 43 / 44 | 29 / 31 |
| One stream, prompt of 200 | 24 / 27 | 32 / 23 |
| 16 streams, prompts of 32 | 104 / 114 | 96 / 106 |
| 16 streams, prompts of 200 | 47 / 47 | 48 / 52 |

Those are medians of five. Sixteen streams reach about 87% of llama.cpp's bare batched decoding. On four threads, a first token after 3,000 takes 7.8 s against
llama-server's 7.2, and a cached turn's 0.47 s against 0.40, or 0.5 to 0.7 s behind a cold prompt. Of 100 waits that a host announced, 65 were right to within 25%.

| `network.py`: median first token | Question | Chat turn | Agent's checked call | Chat's cache hits | Cheat dropped after |
|---|---|---|---|---|---|
| `smollm2-135m` | 0.22 s | 0.33 s | 4.8 s | 90% | 2 answers |
| `standin` | 0.02 s | 0.04 s | 0.72 s | 89% | 3 answers |

That is four minutes of the official client on eight hosts of one thread, with a quarter of answers audited. No query failed. A host with 4-bit weights was suspended after 3 answers.

## Each cheat's grades

This stood in the manual until 0.7.0, and is of 0.5.0 or earlier.

| Cheat on `smollm2-360m`, in 16 answers of up to 48 tokens | Fail | Drift | Blunder or slip | Doubt | Pass |
|---|---|---|---|---|---|
| A smaller model | 16 | 0 | 0 | 0 | 0 |
| The system prompt dropped | 1 | 15 | 0 | 0 | 0 |
| 4-bit weights | 0 | 16 | 0 | 0 | 0 |
| Two layers dropped | 1 | 14 | 0 | 1 | 0 |
| A loop | 3 | 0 | 13 | 0 | 0 |
| An early end | 0 | 0 | 16 | 0 | 0 |
| A smaller model on every tenth token | 0 | 0 | 4 | 6 | 6 |
| A smaller model's token wherever it would pass | 0 | 0 | 0 | 0 | 16 |

Nine in ten loops and early ends have a blunder. The last cheat is not caught, but it must still run the real model on
every token, and changes only near ties, which are 6% of them. It can gain a little time, since it may keep a
draft that an honest host would drop.
