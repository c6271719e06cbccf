# Between two steps

A GPU stands idle from the end of one step to the start of the next. With 16 streams and 128,000 tokens, Python took 5 ms
there, and 8 with a schema, where a fast card's step takes about 5. The aims were 1.3 and 3 ms, and on a CPU to match llama-server.

All figures are from four cores of an AMD EPYC whose other cores were busy, which moved a figure by up to a half. None is from a GPU.
The scripts are `gaps.py` and `rates.py` in `experiments/real_models`. "Before" is `879b1a1d`.

## The roofline

A step leaves 8.2 MB of logits. Just after it, one core scans them once in 0.31 ms. NumPy needs three scans, for the best,
the least and the likely, which take 0.92 ms. The rest was small calls, each several times as slow as in a loop of its own.

## The gap

Each row adds to the one above, but C replaces the NumPy row's draw.

| Median ms, 16 streams | Sampled | With a schema |
|---|---|---|
| Before | 5.0 | 8.0 |
| NumPy with chunks' peaks; masks and noise made during the step | 3.4 | 5.0 |
| The scan and the draw in C | 2.0 | 4.0 |
| The mask's bits read in C, with no masked copy | 1.7 | 2.4 |
| All rows at once, on llama.cpp's OpenMP threads | 1.00, 1.26 | 1.7, 2.2 |

| Fresh seeds, load of 30 to 50 | Greedy | Sampled | With a penalty | With a schema |
|---|---|---|---|---|
| Before | 2.5 to 2.8 | 4.7 to 5.1 | 5.7 to 6.3 | 7.7 to 9.4 |
| Now | 1.2 to 1.3 | **1.33, 1.36, 1.51** | 3.3 to 4.0 | **1.9 to 2.1** |

**So 1.3 ms was just missed on a busy machine.** On a CPU the mean is about 0.7 ms more, since every sixteenth gap regroups cells (below).
A first run on fresh seeds gave 4.2 to 6.1 ms with a schema: where a grammar allows few tokens, each forbidden one was tested alone.

A later profile found only 0.2 ms in the scan. The rest was Python, on caches that the step had emptied: 9 µs for each stream's token and fingerprint, and 40 to wrap the logits in an array.
The fingerprint is now made in C, which leaves 4 µs, and the array is kept. In nine runs each, three at a time in turn, **the sampled gap fell from 1.18 ms (0.93 to 1.26) to 0.96 (0.88 to 1.16).**
Both sides carried the profile's timers, and used its seed. The older code met the aim that day too, so load matters as much as this gain.
On a fresh seed, three runs gave **1.21 to 1.23 ms** sampled, and 1.9 with a schema.

- **NumPy alone lost** (`experiments/drawing_in_numpy.patch` has its draw). Python's threads made its scans slower, 1.0 ms against 0.8.
- Prefetching and 512-bit vectors gained nothing: 0.51 and 0.49 ms, against 0.48.
- **The C is compiled when a model loads,** so the package stays pure Python. Without a compiler, NumPy draws the same tokens.
  C repeats NumPy's arithmetic, and gives the draw back to it where an exponential's last bits could decide `top_p`.
- Masks are made beside a step only on a GPU, or with a spare core. Otherwise they would hold up one of the step's threads.
- The next step could also begin before fingerprints and endings, which take about 0.3 ms. A step would then have to be taken back at times, so it was not built.

## A juror's scoring

A step overwrites only as many rows of logits as it has streams. So those few are copied, and another thread weighs
an audit's rows while the streams go on. The longest gap while 120 tokens were scored, many of them wrong, was 1.3 to 3.5 ms.
Before, it was 356 ms for a slice of 128. Regrouping has since added gaps of 9 to 22 ms on a CPU. Streams still wait for the audit's passes through the model.

## Against llama-server

It was built from the same source, and had the same file, four threads, prompts and sampling.

| Cause | Cure | Gain by itself, SmolLM2-135M |
|---|---|---|
| A pass on a second thread left OpenMP more workers than cores, so they slept at each barrier | That pass is on a thread that ends | One stream: 19% to 91% of llama-server |
| The check for runs woke BLAS's threads, which then spun | Dot products, 0.36 ms against 0.09 for each 32 tokens | Their share of samples fell from 4.4% to 0.25% |
| Each query read the template's own system prompt | All share its cells. It is public, so a hit shows no one's words | 24 tokens a query, and 54 on Granite |
| Steps deal cells to streams in turn, so attention read in long strides | Every 16 steps, each stream's new cells are put together | A bare step after 130 tokens: 43.9 ms to 38.3, where separate pools take 37.0 |

We had guessed that a unified pool makes each stream attend to all cells. The pinned llama.cpp lists each sequence's own, so only their layout matters.
Fewer sequences gained nothing, and attention without its fused kernel lost 15 to 24%. Huge pages for the pool gain up to 5% of a step, but an idle pool would then take memory.

| Share of llama-server's tokens a second, fresh prompts | 1 stream | 16 streams |
|---|---|---|
| SmolLM2-135M, prompts of 32, greedy | 102, 105, 106% | 93, 93, 101% |
| The same, `top_p` 0.9 | 108, 109, 117% | 104, 143, 172% |
| The same, and `top_k` 40 | 97, 105, 108% | 89, 91, 97% |
| The same, prompts of 200 | 104, 107, 123% | 86, 87, 97% |
| Granite 3.3 2B, prompts of 32, `top_k` 40 | 123, 125, 136% | 79, 82, 90% |

Answers have 128 tokens, and 64 on Granite. **One stream meets the aim, and sixteen miss it** unless the server must sort.
In one traced run on Granite, a full step took 204 ms against the server's 215. But streams get two tokens a second while prompts are read,
which took 57 steps where 31 would do. llama-server lets its streams wait for all the prompts, and gateways would give up on that.

## Slow machines

Under 16 tokens a second, slices fell from 64 tokens to 8, which is slower still. A slice beside streams now takes up to 4 s.
With no stream it stays a whole block up to 16 s, and a new query or a pause may wait that long. The gain is unmeasured.
