# Agents that fan out, and readers of one document

**The problem.** On agents' and documents' traffic that we don't have, 0.7.0's p99 added time to first token was 2.2 to 2.5 s with `peak-ram`, aged. `bench`'s agents had 0.7 to 1.1 s, so they were too kind.
The target was 0.7 of the p99 on a harder traffic of our own.

**The target is missed.** On fresh seeds the simulator's agents went from 2.17 to 1.79 s, which is 0.82, and two pairs on real processes gave 0.85 and 0.93. Documents gained nothing that we could measure.

## The traffic

Commit `5a4736d2` has it, and is the baseline. A user begins a **family** of three conversations on average, and up to twelve, which all start with one private text.

| Among 80 hosts | `agents` | `documents` |
|---|---|---|
| Queries a second | 22 | 27 |
| The busiest user's share, and the ten busiest's | 22%, 69% | 23%, 59% |
| Prompts, in tokens: median, p90, most | 13,500, 26,000, 30,000 | 7,300, 18,000, 30,000 |
| Models' time in reading, audits and writing, on real processes | 10%, 4%, 5% | 19%, 3%, 15% |
| The slowest hundredth's longest phase there | A host's queue 16, reading its own conversation again 6 | A host's queue 14, a rare shared document 11, its own conversation 1 |

Those shares are of all hosts. The slow three tenths get almost no long prompts, and the busiest simulated hosts read for 40 to 70% of their time.

**A family's other conversations begin when the first has had its answer.** Added time excuses only a text's first reading. So a question that is sent while a new document is still being read has the rest of that reading added,
which is up to 10 s, whatever the network does. That would have measured the traffic and not the product.

## Method

Unmarked figures are p99 added seconds in the routing simulator, on `agents` among 80 hosts with `peak-ram`, with seeds 1 to 6 pooled: 20,000 queries. **Gaps under 0.1 s are noise.**
The script is in [the patch](../experiments/spreading-an-agents-conversations.patch). "Readers" are the hosts that get any prompt of a conversation, or of a family.

**The simulator and `bench` age a network differently, and here that matters.** The simulator plays two hours by the real rule. `bench` works out the slots that the past's drawn turns would earn if they came evenly from many gateways.
On this traffic that is over ten times too many (computed), so it aims to make every host a slot. "Wide" below is the simulator with every host a slot too. We left `bench`'s ageing as it is, since the peak's figures rest on it.

## Too few slots

We expected the tail to be families that crowd one host. That is only its second cause. Seed by seed, p99 followed the slots of the three system prompts: 3.3 s with 21, 13 and 6 of them, and 1.6 s with 146, 101 and 47, in networks half an hour old.

[The sharing lot](sharing-by-lot.md) draws one gateway in 16, and so usually none of the ten that send two thirds of the turns. A slot is also earned only beside another gateway's turn, and one user's turns come in clumps.
So two hours gave typically 25, 15 and 12 slots. A third of the middling hosts were nearly idle, while others read for half of their time.

A turn's weight stopped at 3, from 6,600 tokens, and half of these turns have over 12,000.

| Weights, on the seeds that chose them | p99 | Readers of a conversation, and of a family | The peak's sum of weights |
|---|---|---|---|
| 0.3 from 2,200, 1 from 3,800, 3 from 6,600 | 2.69 | 1.40, 2.25 | 1 |
| ... and 10 from 12,000 | 1.79 | 1.32, 2.12 | 1.007 |
| **0.3 from 2,200, 1.7 from 4,500, 10 from 11,000** | **1.95** | 1.32, 2.11 | 0.993 |
| Wide | 1.72 | 1.36, 2.21 | |

The first row is of the baseline, and the others also have `6f056419`, which is within noise here (1.80 and 1.72, wide). We kept four steps, since [a stranger can tell them apart](slots-by-load.md#a-stranger-who-watches-the-ledger).

**Cost.** More hosts pin such a prompt. A slot remembers the last two drawn turns of a text for up to an hour, and not five minutes. A stranger's own turns can weigh 10 too, so it needs fewer of them to notice a drawn user's.

## Saving the same context after every turn

Main memory is always full, mostly of conversations that have ended. The first things to leave it were copies of blocks that the device had too. So a context that came back lost its copy at once, and was saved whole after its turn.
Among four long conversations a turn then took 0.4 s to restore and 0.4 s to save, and about 0.45 s to read (computed, for 15,000 tokens).

| What a second copy is worth | Wide | Agents with a tenth of pauses around 80 s: p99, p99.9 | |
|---|---|---|---|
| Nothing | 1.72 | 1.22, 2.4 | |
| As much as a conversation's last blocks | 1.53 | | Of 14 contexts that fit and return in turn, one was found whole |
| That, by the ratio of copying to reading | | | 11 of the 14 |
| More than a conversation that is idle for ten median pauses | 1.57 | 1.26, **3.0** | Long pauses lose a third of the room |
| **... for twice the longest recent pause** | **1.52** | 1.15, 2.7 | All 14 |

The last takes a conversation's readers from 1.36 to 1.29, and a family's from 2.20 to 2.03, since fewer turns are declined. The peak with `peak-ram` had 0.62 s before and after (four seeds), and without main memory nothing changes.
[An earlier try](long-private-prompts.md#what-failed) lost on traffic with long pauses, as the fourth row does.

**Cost.** A rare long pause, at a host where all others are short, finds about 100,000 tokens of room and not 148,000.

## Histories

[Each step of a family uploaded its whole context](bugs/branches-upload-their-histories.md). Relays carried 80 KB a query, and now 45. `bench` has no limits on uplinks, so that saves it little time.

## What failed

| Option, with a fixed worth for second copies | Wide | A family's readers | |
|---|---|---|---|
| Nothing more | 1.67 | 2.05 | |
| A turn leaves a host that has much of its gateway's work, for a host by lot | 1.78 | 2.29 | It reads the private text again, which is then the tail |
| ... for a faster host if the text is long | 1.64 | 2.46 | Fast hosts' caches overflow |
| ... only if that costs under 1.5 s, and with the next row | 1.56 | 2.35 | No better than that row |
| A branch no longer follows one that has just moved, whatever waits there | 1.53 | 2.15 | It counted the common text once for each, which would scatter a batch |
| ... counting it once | 1.69, against 1.62 | 2.13 | |
| A gateway's own prompts count up to six times a turn's reading, not twice | 1.82, against 1.69 | 2.18 | |
| No audits at all, as a bound | 0.06 and 0.13 less, on two wide seeds | | A long audit takes a third of a busy host's time, and gateways count on that |

A heavy user's queries did not wait at their gateway: 0.01 s of the slowest hundredth's 2 s.

## The result

These compare `5a4736d2` with `91214883`, which has other changes of the release too. No seed was tuned on. In these runs no answer was wrong or failed.

| Before, after | Seeds | Queries | p50 | p99 | Hosts that read a prompt | Relays' KB a query | The load's lag, p99 |
|---|---|---|---|---|---|---|---|
| Agents, simulated, 80 hosts | 521 to 526 | About 20,000 | 0.17, 0.17 | **2.17, 1.79** | 1.033, 1.022 | | |
| Agents, real, 80 hosts | 501 | 1,971 | 0.26, 0.28 | 2.25, 1.92 | 1.020, 1.015 | 80, 45 | **0.20, 0.28** |
| Agents, real, 40 hosts | 511 | 2,209 | 0.17, 0.19 | 1.61, 1.50 | 1.019, 1.023 | 66, 41 | 0.03, 0.02 |
| Documents, real, 40 hosts | 512 | 2,418 | 0.23, 0.22 | 1.76, 1.71 | 1.049, 1.045 | 111, 87 | 0.03, 0.03 |

- Three of the six simulated seeds were **worse**: 2.20 to 2.34, 1.31 to 1.39, and 1.82 to 2.14. The others went from 2.51, 2.61 and 2.10 to 1.33, 1.77 and 1.25. A few large families make each seed's tail.
- Simulated colluders, who served honestly, read 21.8% of conversations where they had read 23.3, and 30.1% of families where they had read 32.0. The real runs had none.
- Each real row is one pair, on three cores a side, and its p99 rests on about 22 queries. So none shows a gain by itself. They can't show the weights' gain either, since `bench` makes the slots wide on both sides.
- Three cores were too few for 80 hosts. The new code's documents overloaded them, with a lag of 1.1 s and 232 refusals, and we ran no baseline for that. One run never began, under a change to the test bed, `bb47f71c`, which the table's runs leave out.
- With six cores, and before private texts had letters of their own, the baseline's agents had 1.51 s on seed 1, and its documents 1.46. So `bench` is still kinder than the traffic that we don't have.

## What stands in the way

| Of the tail | What limits it | The measurement |
|---|---|---|
| A family's turns wait for each other | To spread them, another host must read their private text: before the turn, which is slow, or beside it, which is one more reader. We didn't build the second | Without families p99 was 1.12 s (one seed) |
| Two long tool results meet at one host | One model reads one prompt at a time. Fast hosts could take more, but anyone can claim speed | Waiting is 88% of that 1.12 s tail |
| A shared document is too rare to be listed | The sharing lot | 54% of `documents`' slowest hundredth |
| A document's first reading is overtaken by cached turns and audits | Whoever went second would be the tail instead | Waits of all kinds are 28% of it |

Each new question on a document still uploads the document, since histories go by whole messages.

## One query that finds no room holds up its gateway's others

We first suspected this for [the busiest user's slow minute](a-gateways-cpu-and-memory.md#the-peaks-busiest-user), and were wrong. A query that three hosts have declined with long queues stays first in line for up to 3 s, and pauses the queue each time.
In the queue's test rig, at 30 queries a second with room for all others, one such query in 500 made 590 of 3,600 wait over a second. With one in 50, 576 waited over 8 s.
But at full size only 4 of 370,000 traced queries both found no room at hosts and took over a second. So we left the rule, on which shedding an overload rests.
