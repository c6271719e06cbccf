# A gateway's CPU and memory without its record of readers

**Problem.** Under 0.6.0 (commit `25a1af8b`), the record of readers took 28 to 46% of a gateway's CPU, and grew by 4.5 KB a prompt. [The two sides](two-sides.md) replace it.
The targets were 0.6 of the CPU at 500 tokens and 0.45 at 6,000, a median first token under 0.3 s at 100 queries a second, and memory that levels off.

**Memory levels off. On a quiet machine each target for CPU was met in one run of three, and that for the first token in none.** Nothing was tuned for speed.

## CPU

0.6.0 and `fdf5bc05` ran `experiments/heavy.py` alternately, through chat completions only, for 20 s a load, with seeds 71 to 73. They had four cores of a machine whose load was 40 to 57 on 32. Every answer was right.

| | 0.6.0 | `fdf5bc05` | Ratio |
|---|---|---|---|
| CPU, ms a query, at 100 a second of 500 tokens | 12.2, 15.9, 16.0 | 9.8, 10.8, 10.7 | 0.80, 0.68, 0.67 |
| Median seconds to the first token there | 1.05, 4.36, 5.81 | 0.26, 0.38, 0.43 | |
| Median of each stream's longest pause, s | 0.40, 0.43, 0.44 | 0.42, 0.86, 1.09 | |
| CPU, ms a query, at 10 a second of 6,000 tokens | 29.1, 38.3, 36.6 | 17.1, 16.5, 16.9 | 0.59, 0.43, 0.46 |

At 10 ms a query, 100 a second fill the core. 0.6.0 then fell behind before the first token, and this version falls behind in its streams.
[Short turns](short-turns.md) do that: in one run each with seed 75, the median first token took 1.29 s before them and 0.61 after, and the longest pause 0.41 and 0.56 s. The CPU was 11.2 and 11.5 ms.

Then 0.6.0 and commit `b6e3dfa3` ran alternately, alone on a 32-core AMD EPYC virtual machine, with seeds 8201 to 8203. Every answer was right. In 0.6.0's first run the machine waited most for its host's processors.

| | 0.6.0 | `b6e3dfa3` | Ratio |
|---|---|---|---|
| CPU, ms a query, at 500 tokens | 25.1, 17.2, 15.0 | 13.1, 11.3, 12.3 | 0.52, 0.66, 0.82 |
| Median seconds to the first token there | 12.28, 6.18, 3.01 | 3.08, 0.55, 0.34 | |
| Each stream's longest pause: median, s | 0.42, 0.44, 0.42 | 0.62, 0.61, 0.58 | |
| ... and p99 | 0.66, 0.63, 0.54 | 2.17, 1.73, 1.79 | |
| CPU, ms a query, at 6,000 tokens | 50.9, 39.0, 36.5 | 19.3, 21.5, 17.9 | 0.38, 0.55, 0.49 |

## The main job

0.6.0 and commit `feb4d498` ran [the main job](../docs/performance.md#the-main-job) alternately on that kind of machine, honest and aged, with seeds 8101 to 8103. We kept only the start of each report by mistake,
so there is no figure for all queries, and none for the long prompts that make the tail. All 6,276 queries of under 4,000 tokens were complete and right on each side.

| Added seconds to the first token | 0.6.0 | `feb4d498` |
|---|---|---|
| Under 1,000 tokens: median | 0.22, 0.22, 0.27 | 0.23, 0.23, 0.26 |
| ... and p99 | 0.69, 0.68, 0.98 | 0.96, 0.66, 0.96 |
| 1,000 to 2,000 tokens: median | 0.22, 0.24, 0.22 | 0.22, 0.23, 0.21 |
| ... and p99 | 0.72, 0.84, 0.68 | 0.86, 0.75, 0.79 |

## Profile

The floor is about 3.4 ms, for ciphers and system calls. py-spy took 2,745 samples at 500 tokens, and 399 at 6,000, of the time in which the interpreter's lock was held.
A quarter of the stacks were cut, so the shares are too low, and ciphers that release the lock are undercounted.

| % of samples | 500 tokens | 6,000 |
|---|---|---|
| Frames that come in | 29 | 31 |
| ... of which their signatures and tokens | 9 | 9 |
| The HTTP handler | 15 | 22 |
| ... of which streaming; parsing; outlining the prompt | 7; 3; 2 | 5; 3; 9 |
| Choosing a host, and sending | 13 | 13 |
| Writing to relays' sockets | 4 | 6 |
| Playing text out between frames | 3 | 3 |

No function takes over 6%. The cost follows the number of frames and of events, so fewer of those is the next thing to try. A study of 0.6.0, with each change alone, found that gaps between frames
that grow to 1.6 s saved 11%, and whole frames to the client above 128 streams 5%. Cython on 39 hot modules saved nothing.

## Memory

`experiments/memory.py` sent `333b9eb0` 200,000 new prompts in 21 minutes, through all four APIs, with new system prompts, tools and programs. Its folder stayed at 0.1 MiB.

| Thousands of prompts | 0.1 | 10 | 30 | 60 | 90 | 120 | 150 | 200 |
|---|---|---|---|---|---|---|---|---|
| Resident MiB | 65 | 99 | 130 | 162 | 175 | 176 | 182 | 185 |

At 60,000 it looked like a leak of 1.1 KB a prompt. That is about where the memory of what hosts hold fills, at 200,000 messages. The last 100,000 prompts still added 0.1 KB each.
Some caches, such as that of 65,536 system prompts, were not full by then. We did not run further, to see that this is all.

So we also counted every reference that a simulated gateway holds outside caches with limits. It was 2,065 after each of four batches of 200 prompts. Under 0.6.0, one batch added 39,000.
That is `test_new_prompts_leave_nothing_outside_caches_with_limits`, which doesn't cover the HTTP side.
