# The cache in llama.cpp's pool

*The shelves are replaced by [one owner of the cache](one-owner-of-the-cache.md). Slices and sampling still hold.*

## The problem

The real engine had a queue of its own, in which a query of 0.08 s waited 13 s behind a document. Its cache was copies of blocks
outside the pool. On a GPU, saving them took 40% of a cold first token and restoring them 82% of a cached one. Streams had their
own cells, so 5 of 16 prompts of 3,000 tokens fitted, and a hybrid model's state can't be cut into blocks at all.

## Shelves

The pinned llama.cpp attends only to the cells of the sequences in a pass, so a large pool no longer slows a stream. An ended
task's sequence now stays in the pool, on a *shelf*, and a new task shares its cells. Nothing is copied.

- The scheduler decides what is worth keeping, and who may use it, by holding names of blocks. Shelves refer to them weakly, and
  are trimmed only when llama.cpp says that it has no room. That replaced counting cells, which would have had to know of every
  block that two tasks had both read.
- llama.cpp has 256 sequences. Beyond them, or if streams need the room, the oldest shelf goes although the scheduler counts on it.
  That costs a wrong quote, and no wrong answer.
- llama.cpp overwrites cells that a sliding window has passed, even with `swa_full`. So each sequence says from where it can go on.
  The same rule covers hybrids, which can go on only from their end. Both get a shelf at the last block of each prompt, and at any
  place where the scheduler offered more than could be used. So a hybrid hits a shared system prompt from its third use.
- The cache is now in the GPU's memory, of which a small card has little. Spilling shelves to main memory was not built.

## Slices

Slices were first sized by time alone, 0.4 s at most. A 3,000-token prompt then took 19.7 s against llama-server's 10.2. It was
[the old trap](batching-llama.md): under 64 tokens, attention on a CPU takes another path. At position 2,048, on two threads:

| Tokens in a pass | 8 | 32 | 63 | 64 | 96 | 128 | 256 | 512 |
|---|---|---|---|---|---|---|---|---|
| ms a token | 16.7 | 13.1 | 12.7 | 7.8 | 8.7 | 6.8 | 6.0 | 5.5 |

Slices are now whole blocks, and streams take extra steps after a long one. That gave 19.3 s against 15.2, under more load. The
rest of the gap is the price of letting a short query in. llama.cpp's abort callback could end a long slice early, but it loses the
slice's work, and only a CPU heeds it.

The trap caught us a third time. A block that took over 1 s was still split, and one thread gets there at position 3,300. The slow
path made the next slice smaller still, down to 11 tokens, and no quote foresaw it, so idle hosts were ended as late. We first blamed
the machine's load, but CPU time told the same story. For 6,320 tokens on one thread, one run each:

| A block is split past | Quote | Took | CPU |
|---|---|---|---|
| 1 s | 85 s | 203 s | 193 s |
| **4 s** | 102 s | 88 s | 80 s |

The price is that a stream or a short query may wait up to 4 s for a slice on such a machine. One that reads under 16 tokens a second
still splits, and still quotes too little.

A pass's cost is a weighted sum of its sizes, and each weight learns by its share of the estimate. That keeps them positive,
and follows both a machine's shape and its load with one rule.

## Sampling

Microseconds a token on a vocabulary of 128,256, for the sample alone, on a loaded machine:

| | T=1 | `top_p` 0.9 |
|---|---|---|
| Noise over the whole row; with `top_p`, over all tokens within 10⁻⁷ of the best | 80 | 235 |
| Noise over the whole row, and the nucleus tested only near the winner | 97 | 220 |
| **Only likely tokens, and those with loud noise** | 58 | 85 |

The second gained nothing: the cost was not `exp`, but reading half a megabyte of noise, and listing thousands of indices. To beat the
best token, another must be likely or have noise over 7, and the places of such noise are known in advance. So the third draws exactly
the same token. Four threads were three times *slower* than one, as they fight over the interpreter's lock.

Between two passes of 16 streams, Python now takes 1.7 ms greedy and 3.8 ms with `top_p` (1.9 and 6.5 before). Beside the 5.3 ms step of an
8B model on an H200, that would be 76% and 58% of bare decoding. That is computed, and short of the 80% that was wanted. The rest needs
sampling on the GPU, or overlapped with its next pass.

## Steps between slices

Sixteen streams got about 83% of llama-server's tokens a second, and we suspected Python. Timing each pass showed otherwise: Python took 1% of a burst, but there were 46 steps where 32 would do, and 78 with
longer prompts. A step followed every 0.1 s of reading, on the guess that a step of few streams is cheap. On one thread it isn't, in llama.cpp's own benchmark either:

| Streams | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| ms a step | 15 | 65 | 68 | 56 | 108 |

| 16 prompts and 32 tokens each | Steps, prompts of 32 | Steps, prompts of 200 | Seconds, prompts of 200 |
|---|---|---|---|
| A step after 0.1 s of reading | 46 | 78 | 20.3 |
| After six times a step's own cost, or as much as keeps two tokens a second | 46 | 64 | 17.4 |
| **And a pause for the scheduler to name the next prompt** | 39 | not run | not run |

Those are medians of three, run side by side. The first change did nothing for short prompts, because the model's thread had begun a step before it was told of the next one. The host now has 90 to 98% of llama-server's rate, before rounding, in seven cases of
eight, and more in one, with ranges that overlap in all. The server still reads several prompts in one pass, and lets no short query in. Stepping two or three streams one at a time would be quicker
here, but a large model waits for memory and would lose, so it wasn't built.

**Announced waits.** 65 of 100 were within 25% on a machine whose passes varied by as much. With each pass held to a fixed cost by sleeping, 134 of 150 were. Half of the rest were off by 0.05 s or less.
Most others were long prompts, which shorter ones may pass.

`chats.py` and `network.py` are in commit `a24d7ab`.
