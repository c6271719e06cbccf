# Runs are told by embeddings

A long run lets a requester [tip an honest model](one-token-is-no-proof.md), so nothing after one counts against a host. Counting tokens was wrong in both directions.
[Plain Thai](bugs/plain_thai_or_hebrew_excuses_a_cheat.md) was a run, and a mix of 26 [untrained tokens](bugs/untrained_tokens_make_an_honest_host_drift.md) was not.

## What tips a model

We read each text by llama.cpp's two attention paths, on one CPU, and took the spread of its last 64 tokens and of 32 tokens of prose after it. An honest spread is about 0.1.
The cosine is the mean over all pairs of a stretch's embeddings. Over the 360M model's whole vocabulary it is 0.35.

| Text, on the 360M model | Cosine | Worst spread | 16 in three quarters of 192 |
|---|---|---|---|
| 13 untrained tokens, 250 long | 0.99 | 0.89 | A run |
| The 30 nearest to them, 600 long | 0.95 | 0.43 | **None** |
| The 60th to 100th nearest, 600 long | 0.73 | 0.46 | **None** |
| One untrained token twice, and then any word, 1,900 long | 0.47 | 1.52 | A run, but only for its common words |
| Thai, 600 long | 0.42 | 0.13 | **A run** |

So the untrained tokens are no closed set: likeness falls off smoothly, over a hundred tokens or so.

## The rule

A juror keeps the first 256 values of each token's embedding, a byte each. **Likeness** is the cosine, scaled so that the vocabulary's mean is 0, since models differ in that mean. A stretch is a long run in three cases.

| Case | The limit | The worst of eleven scripts' plain text |
|---|---|---|
| 128 tokens are alike on average | 0.35 | 0.23, Greek |
| Many of 128 have a likeness of 0.6 to one of them | 55% | 48%, Thai |
| Eight tokens make up most of 256, where a letter that is spelt in bytes is one token | 75% | None reaches it |

A context of under 128 tokens [needs as many alike ones](bugs/a-short-mix-draws-a-gross-slip.md). None of the eleven is a run now, where five were. Of this project's 1,113 files, 3 have a run, where 68 had.

## Options that fell

| Option | Why not |
|---|---|
| A list of untrained tokens | No threshold separates them, and comparing all pairs of a large vocabulary takes too long at each start |
| Centred embeddings | Common words then have cosines of 0.8 with each other, like the untrained |
| The mean likeness alone | We built that first. Common words between the repeats cancel it: the fourth row has 0.18. Hence the second case |
| Counting letters, with 16 of 192 kept | Sixteen letters are three quarters of most alphabets' text. Hebrew had 0.76 |

## The check

We drew texts that stay just under the rule, of 250 to 2,100 tokens: mixes of untrained or alike tokens, a dozen common ones, bytes, letters and blocks. A drift needs a median of 0.36 on the 135M model and 0.29 on the 360M.

| Under | Model | Texts | Worst median of 24 unsteered spreads | Worst one |
|---|---|---|---|---|
| The rule without its second case | 135M | 78 | 0.12 | 0.23 |
| | 360M | 53 | 0.10 | 0.74, in a text that the second case catches |
| The whole rule, aimed at that case | 135M | 42 | 0.12 | 0.28 |
| | 360M | 36 | 0.12 | 0.28 |

These were random draws, with no climb. The testers were models. Their own search and climb with untrained tokens found no unsteered token in 112 requests on the 360M model. Their search for raw prompts that tip a token found none in four minutes on either model,
on a busy machine, and its known prompts still drop no one. On real processes the cheat is dropped after Thai or Hebrew, and 4-bit weights are suspended.

## Cost

256 bytes of memory a token, which is 13 MB for the built-in models, and 0.1 s at loading. Looking at 32,768 tokens takes 0.2 to 0.3 s, where it took 0.09.

The limits come from two small models of one family. This is evidence and no proof.
