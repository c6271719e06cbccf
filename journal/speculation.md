# Speculation

**Problem.** A lone stream reads all the weights for each token, and most of an edit of code is already in its prompt. The seed fixes each token, so a guess can be read in the same pass, and stands if it is the token that is then drawn.
Nothing changes on the wire or for jurors. A prototype with a fixed draft of 7 after a match of 3 wrote an edit 1.5 to 1.6 times as fast on SmolLM3-3B.

All figures are from four cores of a Xeon whose other cores were busy, with no repacked weights, since [its AMX build](an-engine-that-dies.md) crashes with them. That holds for llama-server too.

## The limit

| A pass of so many tokens, in steps | A step | 2 | 4 | 5 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|---|
| SmolLM2-360M | 38 ms | 1.6 | 2.1 | 2.7 | 3.4 | 6.1 | 11.3 |
| Granite 3.3 2B | 109 ms | 1.4 | 1.9 | 3.3 | 4.1 | 6.9 | 13.1 |
| SmolLM3-3B | 116 ms | 1.5 | 2.1 | 2.8 | 3.6 | 7.1 | 13.3 |

So on this CPU a guess is not free, but costs over a third of a step. Perfect drafts would gain 2.3 to 2.8 times, and wrong ones lose. Five tokens cost much more than four, so only powers of two are used, each with a learnt cost.

## The design

- **Guess every token, and read few.** A guess that isn't read is still seen to be right or wrong, so each answer learns its chances by the length of the match at no cost. The pass that promises the most tokens a second is taken,
  if that beats a step by a tenth. Guessing takes 24 µs a token in a context of 900, and 63 µs in one of 32,000.
- **The search is `str.find`,** on a character for each token. No index is needed. Of equal matches, it takes the first after the place that was last copied, since an edit goes on from there.
- **Each row goes through `Task.see`,** as a step's does. So masks, penalties, stops, budgets, marks and logprobs have no code for drafts. Wrong cells are trimmed before the pool hears of them.
- **Only a task that has the model to itself drafts.** With a guess at a third of a step, a second stream would pay for the first's. It could also time the other's drafts. A busy host runs the same steps as before, and makes no guesses.
- **A draft's pass takes at most 0.6 s, or five steps.** A prompt that arrives meanwhile waits for it, as it would for a slice.
- **A rigid pool reads no draft.** Going back would take a copy of the recurrent state for each pass. That was not tried.

## Figures

From `experiments/real_models/speculation.py`: three runs, taken in turn, on seeds that nothing was tuned on. Edits are greedy, of functions from Python's library. The prompt's reading is left out.

| Tokens a second | No drafts | **Drafts** | llama-server | with `--spec-default` | `ngram-simple` | ... matching 3, drafting 15 |
|---|---|---|---|---|---|---|
| SmolLM3-3B, edits | 6.8, 7.2, 7.7 | **12.3, 12.5, 17.8** | 3.9, 6.7, 4.8 | 9.0, 8.2, 12.2 | 12.2, 10.8, 17.2 | 11.6, 12.4, 7.2 |
| ... prose | 8.2, 7.5, 7.2 | **8.4, 6.7, 6.0** | 7.8, 8.0, 5.3 | 8.6, 8.0, 5.7 | 6.7, 8.0, 5.9 | 7.3, 7.5, 6.5 |
| SmolLM2-360M, edits | 30, 26, 24 | **65, 65, 57** | 16, 27, 26 | 36, 71, 68 | 60, 67, 73 | 81, 60, 67 |
| ... prose | 34, 31, 34 | **35, 31, 31** | 41, 32, 17 | 40, 37, 16 | 38, 34, 15 | 39, 32, 11 |

Edits gain 1.75 to 2.46 times. That is about level with the server's best drafting: a little ahead on the 3B, and up to a quarter behind on the 360M.

The machine's noise is far over 3%: SmolLM3's prose read no draft at all, and still differs by 17%. So the script also compares each answer with its own plain steps, counting all guessing as a cost.

| Times the rate of its own plain steps | Answers | Worst | Best |
|---|---|---|---|
| Prose on SmolLM3-3B | 3 | 0.999 | 1.000 |
| ... on SmolLM2-360M | 6 | 0.985 | 0.998 |
| ... on SmolLM2-135M, with one thread | 6 | 0.990 | 0.998 |
| Explaining code, which copies a little, on the same | 6 | 0.998 | 1.046 |

Through OpenAI's client, on two test networks of SmolLM2-135M with two threads a host, from the first text to the ending:

| Tokens a second | `06cc766c` | With drafts | And 20 [logprobs](logprobs.md) |
|---|---|---|---|
| Edits | 38, 40, 52 | 60, 75, 106 | 55, 68, 101 |
| Prose | 54, 54, 56 | 55, 55, 56 | 53, 52, 52 |

Two of the six edits were marked, and waited 2 s for jurors on each network. That is in the figures.

## What stands in the way

The arithmetic of a pass: edits are within 1.5 times of the first table's limit, and the rest is the tokens that an edit changes. Not tried: repacked weights, a GPU, passes of 32 or more, and a small model as the drafter.
On a GPU a guess should cost next to nothing, so longer drafts, and drafts for several streams, may pay there.

## What it costs elsewhere

- An answer's pace now depends on its text. So [its frames are padded](#what-the-pace-showed).
- Which passes a host makes depends on its timing, and each length of pass rounds otherwise. So one seed can give other texts on one idle host, as it already could on a busy one.
- The manual said that [a cheat at near ties](bugs/forgery-that-looks-like-noise.md) saves no work. It can now keep a guess that an honest host would drop.

## A tester's attempt

A tester, a model, had SmolLM2-135M repeat 20 pieces of code and SmolLM2-360M 10, each with and without drafts, and then asked a second turn. They were greedy or sampled, with logprobs, a stop, a penalty or a schema.
The costs of passes were left at their first guesses, and drafts gave 17 to 84% of a conversation's tokens.

All 30 first answers had the same tokens either way, each second turn found as much in the cache, and a second engine passed all 120 answers. So wide a range of shares is what the pace can show to a relay. That was not measured on a link.

## What the pace showed

`experiments/real_models/pace.py --samples 16 --tokens 192` had SmolLM2-360M answer three sets of eight prompts, 16 times each. The passes and their times are computed from those answers, by the host's own rules.
An entry that knows the host's speed, and nothing of a prompt's length, names the prompt by the nearest other answers. Chance is 12%. Each figure is the best of several measures, and gaps under 10 points are noise.

| Prompts that it names | No drafts | Drafts | With only the whole time | ... and the length |
|---|---|---|---|---|
| Essays on eight topics | 30% | 30% | 21% | 30% |
| One edit of eight functions | 23% | **45%** | 15% | 26% |
| Eight tasks on one letter | 29% | 35% | 27% | 30% |
| Those edits, all cut at 48 tokens | 12% | **44%** | 20% | 20% |
| Those tasks, likewise | 23% | 34% | 16% | 26% |

So drafts did help, and by where the pace changes, not by its mean. **A host that can draft now pads all of an answer's frames to one size,** which leaves the third column. It is the fourth if the answer goes to jurors, since that upload shows its length.
Frames used to show that length exactly.

| Option | Why not |
|---|---|
| Send at the plain pace | That is all of the gain |
| Pad only while the host has no other work | It would save a busy host's bytes. But an entry could then ask hosts in turn, and see when its user's frames change |
| Room for the longest drafts in every pass | 16 times the tokens' bytes. So a frame has room for 2.5 times the plain pace, rounded up to a power of two, and the rest waits |
| Send empty frames until a plain answer would have ended | An agent's next request shows the true end |

**On real processes,** OpenAI's client asked two test networks of SmolLM2-135M in turn, on three shared cores. In each of 19 answers, all signed frames had one size, though their contents ran from 93 to 1,504 bytes.
In three runs, edits were 1.12, 1.04 and 0.97 times as fast as without padding, and prose 1.02, 0.99 and 0.98.

**Cost.** Most of those frames had 1,280 bytes, where they had held 250 to 520 on average. The stand-in doesn't draft, so no benchmark has that. A machine on which drafts gain more than the room allows, as a GPU may, is held to it.

**Left.** An answer that copies still ends sooner, as it must if drafts are to gain anything. Where all guesses give one length, that may tell a little: 20% against 12%, and 27% with other noise.
A new path's first frame shows how many frames' tokens it catches up on. And with many logprobs, before the gateway has the vocabulary, a beat's tokens can take a second frame.
