# What one request takes of a real host

We wanted evidence that a request's time and memory are bounded while it generates, and not only [while it compiles](what-a-request-may-cost.md).

## The bounds

| Work | Bound | Where |
|---|---|---|
| Tokenizing and compiling | 1 MB of text, and 0.9 s of CPU twice. Neither is on the loop | `models/llama/preparing.py` |
| Tokens read or written | The model's context | `models/request.py` |
| Attention state | The pool, within `memory_gb`. The newest stream breaks off | `models/llama/batcher.py` |
| Sampling, or checking a given token | One sort of the vocabulary, and 16 halvings | `models/llama/sampler.py` |
| Following a grammar | 1 s, and 6 ms a token on this vocabulary. 50,000 lexer states | `models/llama/grammar.py` |
| Other streams' wait | A step for every 0.45 s of reading, by the time that the reading really took | `models/llama/batcher.py` |

## The run

One request at a time ran beside another user's stream, on `smollm2-135m` with one thread of a machine whose load was about 30. Answers had up to 300 tokens.

| The request | It took | Longest gap in the other stream | Its tokens a second | The loop's longest turn | Growth | End |
|---|---|---|---|---|---|---|
| Plain | 17 s | 0.27 s | 18 | 0.05 s | 3 MB | Whole |
| Every cut-off and penalty | 17 s | 0.20 s | 18 | 0.03 s | 1 MB | Whole |
| 32 long stop strings | 17 s | 0.16 s | 18 | 0.02 s | 0 | Whole |
| 1,500 wrong given tokens | 14 s | 1.2 s | 2 | 0.05 s | 53 MB | Rejected |
| The same, with cut-offs | 24 s | 1.8 s | 2 | 0.03 s | 0 | Rejected |
| An audit of those | 24 s | 2.3 s | 2 | 0.03 s | 0 | Failed |
| 40 recursive options | 33 s | 0.70 s | 10 | 0.06 s | 7 MB | Whole |
| A 2,000-byte key whose value is the schema | 35 s | 0.94 s | 10 | 0.03 s | 1 MB | Whole |
| A pattern with exponentially many states | 14 s | 0.40 s | 14 | 0.02 s | 38 MB | Broke off at 196 |
| A schema too slow to compile | 1.0 s | 0.04 s | 41 | 0.02 s | 3 MB | Refused |
| 129 KB that don't fit | 0.3 s | 0.03 s | 42 | 0.01 s | 17 MB | Refused |

Gateways allow a gap of 8 s. Two tokens a second is what streams get beside any long prompt. The 53 MB is probably llama.cpp's rows of logits and work buffer, which `memory_gb` counts, being touched for the first time: the next two runs added none.

## What this doesn't show

A grammar's time is checked after each step, so one step is bounded only by llguidance's own limits. A grammar's memory is outside `memory_gb`. The bounds are for one request at one host: an answer that breaks off is
continued elsewhere until its deadline.
