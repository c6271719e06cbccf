# A call's wait: what slow jurors must read

**Problem.** With `peak-ram`, one tool call in a hundred waited about 7 s for its jurors, and the target is 4. Jurors already [read while the call is written, keep the conversation and pin its listed text](what-jurors-keep.md),
and [no order of their work had gained over 6%](long-private-prompts.md#a-calls-wait-for-its-jurors). **The target is still missed.** One rule was deleted, which gains about a fifth. All figures are simulated.

## The floor, and the slowest hundredth

These are whole nodes: `experiments/audits/held.py --traffic peak --tools 0.2 --age 7200 --hosts 50 --seed 2`, with throwaway counters.
A call's floor is the most that one of its jurors had left to read when its hearing came, and a round trip.

| Before the change | Calls | p99 | The floor's p99 |
|---|---|---|---|
| After a warm-up of 70 s | 580 | 6.7 | 5.4 |
| After 300 s | 1,126 | 10.2 | 5.6 |

So **the floor is above the target, whatever the order.** In the second run, ten of the eleven slowest calls were first steps whose text a slow juror lacked: nine listed, and one not. The other had no slow juror.
On average they waited 16 s, of which 5.5 were that juror's own reading. Slow hosts read for 40% of their time: 22% for first steps, 9% for later ones, and 8% for plain prompts.

A slow juror held 33 listed texts, and had room to pin 18, in 31,000 tokens. Beside them it kept 80 idle contexts.

## Options

A run of whole nodes has too few calls to tell rules apart. So `experiments/audits/slow_jurors.py` plays only slow jurors, which do nothing else, on 12,294 calls (`--seeds 11 12 13 14 --seconds 450`, before the change).

| Each by itself | p90 | p99 | Over 4 s | The floor's p99 |
|---|---|---|---|---|
| As it was | 0.46 | 4.21 | 1.06% | 2.56 |
| Oldest first, behind jobs of under 0.5 s, with previews counted as hearings | 0.58 | 4.71 | 1.47% | 2.55 |
| No trimming of conversations' ends | 0.46 | 4.22 | 1.06% | 2.56 |
| Pins ranked by their uses times their length | 0.57 | 3.82 | 0.93% | 2.27 |
| **Borrowed pins may have half of main memory, as slots' may, and not a quarter** | 0.41 | 3.38 | 0.75% | 2.27 |
| All pins may have 80% of each cache | 0.39 | 3.40 | 0.77% | 2.25 |
| ... and ranked by length too | 0.42 | 3.42 | 0.74% | 2.01 |
| Ten times the main memory | 0.39 | 3.08 | 0.61% | 1.94 |

The sketch is kinder than whole nodes, so its 3.38 does not meet the target. It has no plain prompts to lose their cache either. So we ran those, once each:

| Whole nodes: a quarter, half | Calls' p90 | p99 | Plain queries' p99 | Readers | Hosts' time spent reading |
|---|---|---|---|---|---|
| Seed 2, 1,126 calls | 1.48, 1.19 | 10.2, 7.4 | 1.11, 1.13 | 7.09, 7.08 | 33.3%, 32.4% |
| Seed 6102, 696 calls | 1.90, 1.50 | 8.9, 7.2 | 1.44, 1.47 | 7.19, 7.12 | 35.0%, **36.1%** |

Ranking by length as well gave 7.4 on seed 2, with a worse p90, so we left it out. We had looked at both seeds before. The rule was added for 6102, [by a juror's mean load](what-jurors-keep.md#memory), which does rise there.
But the tail is made of whole texts, and not of the mean. On seed 2 the calls over 4 s fell only from 32 to 28, so the gain in p99 is rough.

**Cost.** Where a juror meets many listed texts, conversations have half of its main memory, and not three quarters. A stranger's hearings can take that half, as a vandal's slots already could. Agents with very long contexts among many texts were not run.

## What stands in the way

Seven circles in ten have a juror that reads 1,000 tokens a second (computed), and over one call in a hundred brings it over 4,000 that it lacks. The floor is still 4.5 s on seed 2.

| What would lower that | Why not |
|---|---|
| Ask all slow jurors last, or do so for long prompts | Colluders claim to be fast, and would read more |
| Ask two others when a slow one is late | More readers |
| Fetch and read listed texts while idle | A host gets a text only from a prompt that has it. And among 3,000 hosts there are too many to hold |
| Have the slow member write | The same wait would come before the last token, and not after it |

Among more hosts there are more texts, so the pins' gain will be smaller there. What does shorten the wait is a trusted juror that is fast, or [an agent's few common prompts](what-jurors-keep.md#where-that-leaves-it).

## A later step in an overload

The test of an overload by light users, in `tests/audit/test_polls.py`, failed on two seeds of eight, before today's routing changes and after. In one, a hearing of 0.05 s waited 3.2 s.
Long hearings had used up the leeway of a prompt in the juror's queue, so it could pass neither that nor them. Now a later turn's hearing trades places with one that is four times as long. No prompt is later for it.

| Seeds 1 to 20, means in seconds | Slowest step | Second slowest | Seeds over 4 s | New calls afterwards |
|---|---|---|---|---|
| Before | 3.78 | 2.85 | 7 | 2.44 |
| With trades | 3.35 | 2.25 | 4 | 2.86 |

So steps gain, and **the last column is worse,** which may be chance. The limit is still missed on some seeds, and one trade changes all that follows, so the test's own seed passes partly by luck.
We tried three rules on these seeds, and chose the last after seeing which tests passed:

| Who may trade | Result |
|---|---|
| Any held hearing | The same for steps. But the test of tool calls at nine tenths of the hosts' speed refused 4 of 134, after two trades. Five other seeds refused as many as before |
| One that would wait over 1.4 s | About the same, but the test's seed had a step of 7.1 s, which had left its home for a host that stalled |
| A later turn's | Kept. Conversations under way have first claim, and other traffic is unchanged |

### A tester's findings on trades

A tester, which was a model, found that a trade could make a prompt later after all. A hearing is planned as short if a job ahead will read its beginning, as its conversation's last hearing does.
It then traded places with that very job, and read the whole of it, while the prompts in between were credited with that time. They could be passed a second time. Now only a hearing that is short by itself trades.

| One scheduler, 200 simulated runs of random prompts and more hearings than it can bear | Late prompts, of about 1,350 | Worst, in seconds |
|---|---|---|
| No trades | 73 | 4.0 |
| Trades, where later turns continue a recent hearing | 150 | 5.4 |
| **Only if short by itself** | 73 | 4.0 |

With unrelated hearings, 104 were late with trades and 110 without, before and after the fix. Every answer was right, and every hearing was graded once. So no promise was at stake, but a late host costs its query another reader.
