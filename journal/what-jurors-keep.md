*Its limit of a quarter of main memory for borrowed pins was [taken back](a-calls-wait.md).*

# What jurors keep, and when they read

**The problem.** With a fifth of conversations calling tools, a call waited 1 s for its jurors at the median and 24 s at p99, even on an aged network with main memory. Jurors took 43% of all hosts' time.
Over half of that was first steps, most of which is a listed text that only its slots held.

Runs are of `experiments/audits/held.py`: whole nodes in simulated time, with link delays, on `peak-ram`, aged for two hours. A wait runs from the last token's arrival at the gateway to the release.
A run has about 400 calls, so its p99 is the fourth slowest, and is rough.

| Each adds to the one above. 48 hosts, `--tools 0.2`, seed 6100 | Median | p90 | p99 | Plain queries' p99 |
|---|---|---|---|---|
| Before | 1.01 | 5.8 | 23.5 | 1.71 |
| One circle writes and checks, and fetches its listed text | 0.78 | 3.4 | 11.7 | 1.97 |
| Its members pin that text | 0.49 | 2.0 | 9.0 | 1.38 |
| They read while the call is written | 0.31 | 1.2 | 7.5 | 1.06 |

## Listed texts

An entry that [sees a listed text's length](bugs/an-entry-sees-a-listed-texts-length.md) can name the application. So jurors must get the text from someone else.

| Option | Why not, or what it costs |
|---|---|
| Pad every hearing | To 256 KB, seven times, on a home link |
| Every host holds every text | 43 MB among 3,000 hosts at the peak, and ten times that at the design's size (computed). Junk is free, and would push real texts out |
| **Fetch it when it is first needed** | A round trip, once for each host and text. The holder learns that this host reads a prompt with it |

A borrowed pin takes its blocks from the conversation that has just read them. Our first idea was to pin the text before the hearing. But that reading could not be cancelled, and went ahead of prompts with no budget.
Our second was an empty pin that its first reader fills. Then a stranger could plant one, and see whether a plain prompt had passed.

## Early reading

A circle is sent the prompt when its writer is, and reads it as a host reads a declined prompt: behind every accepted one. The hearing then costs the answer, and on the stand-in half a block.
It is sent only if a call is required or the last message is a tool's result, or a chat that merely offers tools would have seven readers.
A new conversation's is sent once its writer has accepted, so that a refused one costs the circle nothing.

**Cost.** Each step sends twice as many messages. An agent's last step, which makes no call, is read for nothing. A context that is larger than the device's cache is restored twice a step:
at 60,000 tokens a step takes 1.9 s, and 1.2 s under 48,000.

## The budget

Anyone can say that a user waits for a hearing, and a juror can't tell a circle from a stranger. So there is no flag for circles. Held hearings join the queue by their length, for up to 3 s at once and
a third of the time after that. The rest wait in the line of audits, which has another third if it needs it. So a flood leaves prompts a third.

We also tried letting only hearings of under 0.3 s go first, ahead of everything. In the run above, p90 rose from 1.2 s to 1.6 s, p99 was 7.0 s, and plain queries' p99 fell to 0.85 s.

## Overload

Six hosts carry about one new call of 3,000 tokens a second. Twenty gateways sent five a second for 25 s and then 0.5, while three agents went on with their steps. One run each, in seconds:

| Who refuses | A refusal takes | Median of those served | Median 15 to 30 s later | The agents' slowest step |
|---|---|---|---|---|
| The gateway, at half of the deadline | 60 | 32 | 33 | 45 |
| The gateway, once hosts have been full for 4.5 s | 5.0 | 17 | 12 | 8.8 |
| A writer whose own hearings are behind | 4.7 | 7.7 | 3.0 | 7.8 |
| **Most of five jurors, polled by lot** | 4.7 | 15 | 4.2 | 1.8 |

The third row looks best, but those hosts were all alike. With the peak's mix, fast hosts are never behind, and a declined query looks for a fast host (reasoned, not run). Its declines also
made the gateway keep its other conversations from that host.

A juror counts only jobs that are no longer than the polled prompt's class. At first it counted all, and then three long transcripts, shown to every juror, would have shut out all new conversations.
Shorter ones [still could](bugs/one-flood-shut-out-new-conversations.md), so no one lane is now enough.

**Cost.** Five small messages for a new conversation with tools, and no wait. A refused prompt has been read by a writer. Colluders who are 15% have most of 2.7% of polls (computed), and each such poll delays its conversations by 1.5 s.

## Memory

Seed 6102 has longer texts, and there the median doubled. A juror played alone with its share of that traffic kept idle conversations for only 30 s, which is about their pause.
A pin in main memory was held again on the device by each conversation that had restored it. And borrowed pins filled half of main memory with texts that come less often than an idle conversation returns.

| One mid-speed juror: seconds of reading and restoring that each second brings | Seed 6102 | Seed 6103 |
|---|---|---|
| As found | 0.60 | 0.32 |
| Those conversations leave the device first | 0.49 | 0.27 |
| Only the 16 commonest texts are pinned | 0.52 | 0.29 |
| **Both**, with a quarter of main memory standing for the 16 | 0.46 | 0.28 |
| Both, and no trimming of conversations' ends | 0.42 | 0.28 |

We kept the trimming. Early reading hides a short loss, and a whole one makes the tail.

## Where that leaves it

One run each, of `a0c679cf` or within minutes of it, on the seeds that we tuned on. Times are in seconds. The plain figure is the p99 of added time to the first token.

| Simulated, 50 hosts, aged | Seed | Calls: median | p90 | p99 | Plain | Lost |
|---|---|---|---|---|---|---|
| No tools | 6102 | | | | 0.67 | 0 |
| `--tools 0.2`, before the changes to memory | 6102 | 0.64 | 2.7 | 7.1 | 2.06 | 0 |
| ... with 15% of jurors silent | 6102 | 2.15 | 8.4 | 27.6 | 3.82 | 0 |
| **`--tools 0.2`** | 6102 | 0.34 | 2.0 | 8.9 | 1.14 | 0 |
| ... with 15% of jurors silent | 6102 | 0.80 | 4.8 | 12.6 | 1.72 | 0 |
| ... with a budget of 0.4 s at once, which we didn't keep | 6102 | 0.30 | 2.2 | 8.0 | 1.03 | 0 |
| ... without main memory | 6103 | 2.72 | 10.1 | 32.3 | 3.23 | 0 |
| ... with `--held 0.13`, whose answers wait 5.3 at the median | 6103 | 0.95 | 5.7 | 32.8 | 3.46 | 4 of 1,419 |
| `peak-agents --tools 0.5`, before the changes to memory, aged for 30 minutes | 6101 | 0.26 | 0.42 | 1.7 | 1.56 | 0 |
| ... before previews could pass longer audits, with a shorter warm-up | 6101 | 0.26 | 0.42 | 3.2 | 1.50 | 0 |

| Real processes: 20 hosts and 8 relays on four busy cores, aged, seed 6103 | Calls: median | p90 | p99 | Plain | Lost |
|---|---|---|---|---|---|
| No tools | | | | 0.88 | 0 |
| `--tools 0.2`: 146 calls | 0.34 | 0.64 | 5.7 | 0.79 | 0 |
| ... at `bddc11f5`, where a jury's hearings have their lanes again | 0.32 | 0.91 | 3.1 | 0.97 | 0 |
| `peak-agents --tools 0.5`: 377 calls, with the load up to 0.9 s late for want of CPU | 0.60 | 0.97 | 2.0 | 2.33 | 0 |

The tail that is left is mostly first steps of 3,000 tokens or more that a slow juror must read whole, behind others like them. Without main memory, jurors spend 43% of all time on later steps, against 10% with it on seed 6102.
Plain answers that are held take 43% too, since each has new readers.

## What limits the two worst rows

They lack capacity. Without main memory, hosts read for 93% of their time. With `--held 0.13` it is 85%. Jurors are drawn evenly, so a slow one is then asked for far more than it can read.
In the slowest calls the last juror read for under 5 s, and most of the rest was queueing. No order or patience that we tried gives that room. One run each, on 50 hosts and seed 6103:

| Without main memory | Calls: median | p90 | p99 | Lost, of about 445 |
|---|---|---|---|---|
| `39dfa0c6` | 2.8 | 10.7 | 37 | 1 |
| Between turns, held hearings go by arrival plus six times their length, whatever their lanes | 2.8 | 12.3 | 30 | 1 |
| ... and busy jurors are replaced after one wait, not three | 3.7 | 16.6 | 43 | 4 |
| **Between turns, held hearings go before samples,** which [a writer's death](circles.md#when-the-writer-dies) needed | 3.0 | 11.4 | 43 | 3 |
| ... and all slow hosts are spared | 3.5 | 20.8 | Refused | 10 |
| ... or no juror is replaced for being late | 2.3 | 15.8 | 52 | 3 |

The last three rows also lack [the older gate](one-gate-for-jurors.md). The second row lost 43 queries of 2,136 with `--held 0.13`, where the order by lanes lost 33, and held answers waited 10.1 s at the median, not 7.4. So we didn't keep it.
Those 33 are more than the earlier table has. The later changes to the gate and the polls are not the cause: over 90 s of that seed, `39dfa0c6` lost 100 of 3,158 and `f44f3ee2` lost 77 of 3,127 (one run each).
But more now fail slowly: 57 missed their deadline and 20 were refused, against 41 and 59. `39dfa0c6` lost 46 of 1,375 in its first 40 s, so a run's length doesn't explain the earlier 4. We didn't bisect further back.
What does give room is main memory, a trusted juror, or a client that says it loads nothing.

## The slowest calls among 80 hosts

[Real processes](timing-0-5-0.md) gave a p99 of 10 s, where the target is 7. We simulated `f44f3ee2` once with the same traffic: `--tools 0.2 --hosts 80 --seconds 50 --age 7200 --seed 7101`. Nothing was lost.

| 542 calls, in seconds | Median | p90 | p98 | p99 | Slowest |
|---|---|---|---|---|---|
| Wait for release | 0.34 | 1.5 | 5.5 | 7.5 | 20.1 |
| Floor: the most that one of its jurors had left to read when its hearing came | 0.10 | 1.5 | 3.3 | 4.8 | 11.9 |

The floor takes circles and caches as they were, with no queue or link delay. Hosts of each speed read for about a third of their time, so capacity isn't lacking. Of the slowest 11 calls:

- Nine waited for a slow juror. Six were first steps. Five were later steps, with 1.5 to 6.8 s left to read at a juror that had seen the conversation.
- In eight, the last juror to finish was one of the first asked. Its own reading was 59% of its time, and queueing the rest, mostly behind other calls' hearings and previews.
- None of those eight hearings fitted [the budget](#the-budget). One of over 3 s never does.
- Further jurors were asked in five, and brought the release in two. Asking sooner would add readers.

So the target is above the floor, and still missed. We changed nothing. Two ideas remain untried: a larger budget, and adding waiting hearings to the wait that a host announces.
Neither is likely to gain much, since plain prompts were a small part of the queueing.
