# The gap to llama-server, and announced waits

[Between two steps](between-two-steps.md) replaces the rates on this page, but for [those of sixteen streams](#what-limits-sixteen-streams), and `rates.py` now measures them.

## How it was measured

A host wrote 90 to 98% of llama-server's tokens a second, and 65 of 100 announced waits were within 25%. This time both
ran on one build of llama.cpp, with SmolLM2-135M on one thread of a busy AMD EPYC. One step took from 9 to 27 ms, as other
work came and went. So we ran the workloads of `speed.py` in turn, on one core, counted CPU time, and took the median
ratio of the pairs. Five pairs could not show a difference of a tenth, and 41 could.

## Small pages

With one stream and the same tokens to read, a host was still a tenth slower, and Python took only 2%. Our guess was the
size of the pool, but a step took the same in 1,024 cells as in 131,072.

It was the weights. llama-server maps the file. A host copies it, so that it can't change after its check, and the copy had
4 KB pages, since this Linux gives huge ones only on request. A host now requests them.

| One stream, six runs of 41 pairs each | Share of llama-server's tokens |
|---|---|
| Small pages | 81 to 93% |
| **Huge pages** | 99 to 108% |

A first trial on bare steps had shown only 4%, and we nearly left it. Nothing is gained where Linux always gives huge
pages, or never does.

## What is left

| Share of llama-server's tokens, greedy / `top_p` 0.9 | Its defaults, three runs | It reads every token, two runs |
|---|---|---|
| One stream, prompt of 32 | 100 / 95% | 100 / 106% |
| One stream, prompt of 200 | 96 / 99% | 96 / 114% |
| 16 streams, prompts of 32 | 78 / 92% | 93 / 100% |
| 16 streams, prompts of 200 | 93 / 94% | 100 / 92% |

A run is five pairs, with answers of 32 tokens, so each figure may be off by a tenth. The earlier 90 to 98% was on the wall clock.
**The target of 100% is missed,** for three reasons that the scheduler has on purpose:

- llama-server reuses the 13 tokens that any two of these prompts begin with, of 43. A host shares only whole parts.
- A host reads one prompt at a time. Four of 32 tokens take 410 ms in four passes, and 360 in one.
- Streams must get two tokens a second while prompts are read, which took 39 steps where 31 would do. Putting the step
  into the slice's pass gained nothing: 207 ms against 182, for 32 tokens and 12 streams.

## Announced waits

To tell the estimate's errors from the machine's, each pass was replaced by a sleep of a fixed cost. With a CPU's costs,
93 of 100 waits were within 25%. The other seven were too short, and all were of prompts that shorter ones may pass.

With costs like an H200's, only 55 were. A pass itself costs a GPU about as much as 64 tokens, and the first guess was a
CPU's 4. Each weight learns by its share of an estimate, so long slices hid that one for good.

| Waits within 25%, of 100 | GPU's costs, slept | CPU's costs, slept | The busy CPU |
|---|---|---|---|
| Before | 55, 56, 55 | 93 | 73, 77 |
| A Kalman filter on the weights' logarithms | 74, 73, 79 | 93 | 69, 71 |
| **A first guess of 64 on a GPU** | 64, 63, 70 | As before | As before |

The filter lost on the only real machine. Two streams cost this CPU three times one, and after a self-test it carried
that on to sixteen: 0.15 to 0.5 s a step, where the old rule said 0.08 to 0.13 and the truth is 0.1. That would turn
queries away.

These times include tokenizing, up to 19 ms, which is over before a wait is announced. Counted from the announcement, the
first guess takes the GPU's figure from 62 to 88. **On a real machine, nine in ten is still not shown.**

## What limits sixteen streams

Later we timed each pass of `rates.py`'s case with prompts of 32 and `top_k` 40, on four threads of the busy EPYC. **The target is still missed.** These runs chose between designs, so their prompts are not fresh.

| Median seconds | Slices | Steps of fewer streams | Full steps | All else | Whole | llama-server | Share in each pair |
|---|---|---|---|---|---|---|---|
| SmolLM2-135M, answers of 128, seven pairs | 0.67 | 0.18 | 3.66 | 0.21 | 4.72 | 4.58 | 83 to 118% |
| With huge pages for the pool | 0.89 | 0.21 | 3.68 | 0.20 | 4.79 | | 83 to 118% |
| Without regrouping | 0.70 | 0.21 | 3.55 | 0.13 | 4.57 | | 92 to 113% |
| SmolLM2-1.7B at Q4_K_M, answers of 48, three pairs | 4.15 | 2.58 | 5.30 | 0.11 | 11.87 | 10.30 | 84, 89, 91% |
| Without repacked weights | 3.44 | 1.83 | 5.08 | 0.11 | 10.16 | | 87, 98, 103% |

Over 95% of the time is in llama.cpp's passes, which the server shares. So on the small model a host is level with it within the noise, and neither variant can be told apart.
On the larger one, the passes' shapes matter (`passes.py`, medians of five):

| Ms for a pass of so many tokens | 1 | 4 | 8 | 15 | 16 | 32 | 47 | 128 |
|---|---|---|---|---|---|---|---|---|
| Repacked, as by default | 20 | 55 | 102 | 173 | 119 | 204 | 313 | 716 |
| Plain | 23 | 71 | 108 | 112 | 115 | 155 | 200 | 440 |

Repacked weights are fast only for whole groups of 16 tokens. The server reads all prompts together while its streams wait. A host reads each alone, and made 24 steps of fewer streams, since gateways give up on a stream that waits.

- **Plain weights** read 1.6 times as fast on this CPU, but took one stream from 105% of the server's rate to 94%, in five pairs. We kept the default. A host that mostly reads would gain by the other.
- **Padding a pass to a multiple of 16** would gain about 6 points (computed). Each padding token of a step needs a sequence of its own, so it was not built.

### Several models in one process

The first of these comparisons had three engines in one process, and each ran at 43 to 51% of the server's rate, though the others were idle. OpenMP keeps workers for each engine's thread, and with
more workers than cores it sleeps at every barrier. A host that judges other models is in the same state. For the table's first three rows, again from one process, each engine ended its workers as soon as it had nothing to do.

On fresh prompts, sixteen streams then gave 93% (77 to 109) with `top_k`, and 117% (99 to 124) greedy, in five pairs each. But one stream gave only 88 to 93%, in five runs of five pairs.
**So an engine ends its workers only after 10 idle seconds,** and several models that are all in use can still slow each other. One stream then gave 95% (86 to 103), in one such run.

## No GPU at the time

We built llama.cpp for CUDA and rehearsed the whole comparison on a CPU, but no machine with a GPU could be had. [One came later](on-a-real-gpu.md).
