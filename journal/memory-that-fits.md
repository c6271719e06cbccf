# Memory that fits today's models

## The problem

A host sized its pool for a plain transformer, whose only cost is cells. Two newer kinds pay otherwise.

- A recurrent model keeps a state for each sequence, 53 MB on Qwen3.5-9B. Sixteen streams always got 68 sequences.
- We made llama.cpp keep all that a sliding window has passed, so that [a chat can go on from anywhere](one-owner-of-the-cache.md#models-that-cant-go-back).

Neither model could be downloaded. All figures are for files of their shapes (`tests/models/llama/large.py`), as llama.cpp plans them on a CPU.

| Least memory beside the weights, GB | Before | Fewer streams | And only windows |
|---|---|---|---|
| Qwen3.5-9B, context 8,192 | 4.38 | 0.95 | |
| Qwen3.5-9B, 32,768 | 5.22 | **1.78** | |
| Gemma 3 12B, 8,192 | 3.65 | | 3.40 |
| Gemma 3 12B, 32,768 | 13.51 | | **5.03** |

In 2.4 GB the Qwen shape gets three streams. With 4.5 GB of random weights it planned 2.22 GB, and the process's data grew by 7.24 GB, of which the weights and
vocabulary are planned as 4.90. That is 0.1 GB more than both, and within what the manual allows the program. Three short answers passed their audits. We never filled its context.

## Streams

The planner searches one number, the cells. So the sequences follow from that: a hybrid gains a stream with each page beyond one context, until it has all.
Nothing else changed, since the batcher already runs no more streams than it has sequences for.

We first did the same for sliding pools. But a stream's four sequences take 1.3 GB of windows on Gemma, and at 16 GB they left 39,000 cells, as many as keeping everything.
So there a stream comes with eight windows of cells: six streams and 82,000 cells.

## Windows

llama.cpp reuses a passed cell only while one sequence has it. A checkpoint, or a shared prefix, gives every cell two owners, and the small cache of windows then fills for good.
The passed cells must be dropped first, from that cache alone.

| Option | |
|---|---|
| Save and restore the partial state, as we expected its server to | The pinned source ignores that flag for this cache, and would copy all 2 GB of the other layers |
| Let the checkpoint share only the window | A shared prefix still needs every cell of the other layers |
| **Ask the C++ object for that cache, and remove cells by the C interface** | No copy. It needs two exported names. The pool's class is checked by its table of methods, and any other keeps everything, as before |

Such a pool is rigid, as a hybrid's is: a chat goes on only from its checkpoint. So it is chosen only where not all streams fit, and it holds half as much again.

The study computed 2.5 GB for Gemma, which is one window. We need seven: a stream, an audit and a spare, each with its checkpoint, and a scratch sequence. llama.cpp sizes that cache by
the number of sequences alone. Hybrids that also have windows still keep everything.

## The check

The tests of the pool now also run on a sliding one. `test_chats_that_share_a_prefix_many_times_as_long_as_all_the_windows_go_on_rightly` is the one that needs the dropping.

The OpenAI client got audited answers from two networks of five hosts. One served a tiny sliding model, which `calibrate` had found by its name in a folder laid out as Ollama's.
The other had `memory_gb = 2.4`, a context of 32,768 and Qwen's states and vocabulary, but narrow weights, so that one core could run it. No real Ollama was tried.
