# A gateway's CPU and memory without its record of readers

**Problem.** Under 0.6.0 (commit `25a1af8b`), the record of readers took 28 to 46% of a gateway's CPU, and grew by 4.5 KB a prompt. [The two sides](two-sides.md) replace it.
The targets were 0.6 of the CPU at 500 tokens and 0.45 at 6,000, a median first token under 0.3 s at 100 queries a second, and memory that levels off.

**Memory levels off. On a quiet machine each target for CPU was met in one run of three, and that for the first token in none.** [Two later changes](#a-full-core) save about 6%, and halve the longest pauses on a full core.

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

## A full core

These are single runs of `experiments/heavy.py` at 500 tokens, on five cores of a machine whose load was 20 to 55 on 32. A query took 11 to 15 ms there, so 100 a second was often half again too many. Every answer was right.

Hedging, logprobs and reading notices had added 2 to 4%: 14.9 and 16.2 ms at `06cc766c`, beside 15.5 and 16.6, at 40 and 45 queries a second.

**Cause of the long pauses.** We printed each link's unread bytes every second. Once reads went by slices, they got a third to a half of the core, since new requests filled the [free turns](short-turns.md#design).
Frames then waited for a second, so the gateway took their paths for dead. It sent 200 to 350 rounds of new shares a second, for a fifth of its core, and closed links to its entries.

Now the next stretch is twice as long as those turns took, up to 0.1 s. New queries wait, and not streams. Beyond 256 open queries, text also leaves every 0.4 s and not every 0.2.

| At 100 a second | p99 of each stream's longest pause, s | Median first token, s |
|---|---|---|
| Before, `94c314ea` | 2.14, 2.61, 1.42 | 4.0, 5.1, 7.6 |
| Fewer writes alone | 1.90 | 3.3 |
| Catching up alone, for up to 0.05 s | 0.89 | 3.3 |
| Both | 0.97, 1.21, 1.05 | 0.3, 4.3, 3.6 |
| ... and not while a deadline is near | 1.58, 1.64, 1.36 | 5.7, 7.1, 3.6 |
| **... and for up to 0.1 s, `a5612cb5`** | 0.91, 1.18 | 5.5, 5.1 |

The first token follows the machine's load more than the design: in the run with 0.3 s, a query took 10.9 ms. We didn't separate the fifth row's load from its design.

| CPU of each change alone, side by side at 45 a second | Before, ms | After |
|---|---|---|
| Fewer writes. The median stream's longest pause rose from 0.30 to 0.45 s | 17.1 | 16.0 |
| A cheaper look-up of the host's health at each frame, with catching up, which does little at that rate. The look-up was dropped | 15.5 | 15.6 |

**Catching up at all times probably made endings later.** In `experiments/lateness.py` on two crowded cores, with long answers, long streams and a burst, 4 of 24 runs had late endings, against 2 of 22 before.
They had up to 16 late queries, against 2. A stretch only as long as the free turns was no better. So a gateway keeps its short stretches while any deadline is within 10 s.
Side by side with that, one of eight runs had late endings (4, by up to 0.39 s), and two of eight without catching up (1 and 35, by up to 0.52 s).

**What stands in the way.** Of the loop's samples at a full core, 13% check signatures, about 20 a query, and 8% seal shares. Writing to clients takes 9%, playing text out 7%, choosing a host 7%, and all timers 3%.
Frames of one answer wait together only when the gateway is 0.4 s behind, so one check for several would save nothing before then. The ending of an answer of 300 tokens takes 5%, so its passes were left as they are.
We guess that 0.6 of 0.6.0's CPU in every run needs fewer frames, or a second process. A gateway's clocks still don't count the wait of unread bytes.

## A last search for waste

We profiled `19fa774a` for work that could go with no change of behaviour, among 200 hosts, with prompts of 500 tokens. **That saved 1 to 3%, so the target for the first token is still out of reach.**

At 70 queries a second, 21% of py-spy's 1,946 samples check signatures, 9% seal shares, 5% are the loop's own, and 3% write to clients. The rest is some 13,000 calls a query, and no other function takes 2%.

One line seemed to take 2.2%, though it only lists three entries. That was probably one pause of the garbage collector, and led to the one real find. Each HTTP request left 97 objects that referred to each other, with its prompt and answer, until a collection.
The test against that asked the core directly, and so missed the HTTP side.

| Change | Its own gain | Kept |
|---|---|---|
| Let go of a request when its reply ends | In 1,080 queries, collections took 62 ms and not 152, which is 0.6% of the CPU. The full one afterwards took 27 ms and not 210. The peak fell from 129 to 103 MiB | Yes |
| At each frame, look whether the host was away before removing that note | 0.6 µs a frame and not 1.7, with warm caches. It had 2.2% of the samples at 30 a second | Yes |
| Don't copy the transcript's hash at each frame, since a bad frame ends the attempt | 0.6 µs a frame with warm caches, and 0.9% of those samples. It is six lines shorter | Yes |
| Work out `worth_keeping` only at the last frame | Under 0.2 µs a frame, or 0.04% of a query | No |
| Set a stream's timer again only when it fires | It would fire at every second frame, which costs more than cancelling it (argued) | No |

For the whole, both versions ran side by side on one core of a crowded machine, each with 35 queries a second for 40 s. Every answer was right.

| Seed | 2 | 3 | 4 |
|---|---|---|---|
| CPU, ms a query: before, after | 12.62, 12.24 | 12.66, 12.51 | 13.19, 12.81 |
| Peak MiB | 139, 110 | 139, 110 | 139, 111 |

Two copies of one version differed by 1.3% in such a run, so it can't resolve each change. In two runs at lower rates the first alone saved 0 and 0.8%, and the other two together 1.6 and 1.1%.
Three seeded histories, with a cheat and two crashes, were the same before and after. What is left is a cost for each of about 20 frames and 20 to 40 events, so only fewer of those would gain much.

## Memory

`experiments/memory.py` sent `333b9eb0` 200,000 new prompts in 21 minutes, through all four APIs, with new system prompts, tools and programs. Its folder stayed at 0.1 MiB.

| Thousands of prompts | 0.1 | 10 | 30 | 60 | 90 | 120 | 150 | 200 |
|---|---|---|---|---|---|---|---|---|
| Resident MiB | 65 | 99 | 130 | 162 | 175 | 176 | 182 | 185 |

At 60,000 it looked like a leak of 1.1 KB a prompt. That is about where the memory of what hosts hold fills, at 200,000 messages. The last 100,000 prompts still added 0.1 KB each.
Some caches, such as that of 65,536 system prompts, were not full by then. We did not run further, to see that this is all.

So we also counted every reference that a simulated gateway holds outside caches with limits. It was 2,065 after each of four batches of 200 prompts. Under 0.6.0, one batch added 39,000.
That is `test_new_prompts_leave_nothing_outside_caches_with_limits`, which doesn't cover the HTTP side.

## The peak's busiest user

[At full size](where-the-time-goes.md#the-missing-hits-6c503345) one user sends 27 queries a second, and about 50 in a burst. Its gateway took 30 ms for each, with the peak's prompts and on a slow virtual core. In the burst its median wait was 3.1 s.
Its bursts come at seconds 300, 600 and 900, so we take that for the cause of 0.7.0's 548 slow queries after second 860 too. It had 205 streams open, and so still wrote each frame's text in two halves.

These are single runs of the peak's traffic through one gateway, at 10 queries a second, on two cores of a crowded machine. The hosts' CPU, which doesn't change, shows the machine's pace.

| Text leaves every | CPU, ms an attempt | Over the hosts' | Result |
|---|---|---|---|
| 0.2 s | 26.5 | 1.29 | |
| 0.4 s, as frames come | 24.2 | 1.14 | Now from 128 streams on, and not 256 |
| 0.8 s | 23.1 | 1.09 | Too little more for such pauses |

Going by the loop's lag would suit fast machines better. But a light gateway samples that only while it waits for a first token, and sampling throughout would cost it more than this saves.
The rest is spread as in the profile above: frames 31%, the request 20%, and no function over 4% but the socket's write. **So a burst of 50 a second still fills such a core.**
