*Its [even draw where every host is a slot](slots-by-load.md#what-a-tester-found), and its [limit of 3 s on reading a declined prompt](#declined-prompts), were taken back.*

# Long private prompts: a cached turn goes first

## The problem

Agents and questions on documents had a p99 of 2.1 to 3.3 added seconds under 0.6.0, even with main memory. A study's prototype gained nothing there. Its slowest queries were evicted long conversations,
cached turns that still waited 2 to 4 s, and long first prompts that were read more slowly than an idle host would.

## Method

`experiments/routing/long_prompts.py` writes three such workloads, and replays Mooncake's trace. `experiments/routing/long_tail.py` plays them in the routing simulator, and says what each slow query met.
Unmarked figures are its p99 added seconds on 80 aged hosts with `peak-ram`, with two or three of seeds 1 to 3 pooled. **Gaps under 0.15 s are noise.** "Private documents" has no library of shared ones.

| At the start | p99 | The slowest hundredth, by its largest part |
|---|---|---|
| Agents | 2.14 | Waited at the host 73%, moved 11%, evicted 9% |
| Documents | 2.38 | A library's document that is too rare to be listed 62%, evicted 22%, waited 11% |
| Retrieval | 1.53 | Declined and came back 42%, waited 29%, evicted 18% |

We expected eviction to matter most. It was the draw: a short system prompt sent whole conversations to a few slots, which were counted by first turns.

## What each change gains

| Each adds to the one above | Agents | Private documents | Their prefill, s a query |
|---|---|---|---|
| About ten times the slots, standing in for demand that counts a turn's length | 0.97, from 2.14 | 1.24, from 1.51 | 0.92 |
| The new order, and a home that may take all that moving would | 0.98 | 1.07 | 0.89 |
| A declined prompt is read for 3 s at most, and then evicted first | 1.04 | 0.97 | **0.79** |
| ... with a home's patience as it was | 0.97 | 1.01 | 0.80 |

With the few slots, the order alone took agents from 2.14 to 1.73, and private documents from 1.51 to 1.27. So it matters where a host is crowded, and spreading matters more.

On new networks among liars (60 hosts, five seeds), the two changes to the scheduler gave:

| Before, after | p99 | Readers | Conversations that colluders read, % | Prefill, s |
|---|---|---|---|---|
| `peak`, without main memory | 2.55, 2.45 | 1.24, 1.20 | 23.5, 22.4 | 0.50, 0.44 |
| `unshared`, likewise | 1.82, 1.69 | 1.84, **1.87** | 20.7, **21.3** | 1.09, 1.01 |
| Private documents | 1.81, 1.44 | 1.30, 1.30 | 25.9, 25.3 | 1.23, 1.06 |

## The order

Shorter prompts could delay a long one by a tenth of its patience. So a cached turn that had half a second to read or restore waited for all of a reading of three seconds.
That tenth was there because [more made the long ones the tail](routing-by-lot.md#wrong-guesses). Both are true, and the difference is whether the newcomer has anywhere else to go.

A prompt now takes the place where the sum of squared delays is least. Its own delay counts only up to its **stake**: what another host would cost it, or its patience if that is more.
A new prompt's stake is a round trip, so it is sent away rather than delay a long reading. A cached turn's is its whole context. No one is delayed past what its gateway allows.

A throwaway model of one middling host chose the rule. It has 150,000 queries a cell, no link delays, and 0.55 queries a second.

| p99, p99.9 | Agents | Documents |
|---|---|---|
| Shortest first, within a tenth | 1.29, 2.46 | 0.85, 2.63 |
| Shortest first, within what gateways allow | 1.16, 2.29 | 1.39, 3.53 |
| Shortest first, without limit | 1.09, 2.58 | 2.36, 7.10 |
| Least squares, without stakes | 1.15, 2.21 | 1.36, 3.41 |
| The least greatest delay, with stakes | 1.15, 2.06 | 0.70, 1.42 |
| **Least squares, with stakes** | 1.13, 2.11 | 0.68, 1.41 |
| ... if gateways allowed half as long again, and 0.5 s | 0.98, 1.84 | 0.66, 1.06 |

The last row would give stallers that time too. We first built the fifth. There a reading that had been delayed enough let nothing pass, not even a few words, which then blocked all behind them.
So did a branch that waited for its trunk, until a prompt could pass a shorter one on its way to a longer.

A tester, a model, found that prompts could also take the time that a gateway allows a long reading [for audits](bugs/a-long-prompt-among-audits-was-late.md). A dozen that feigned patience, and one audit of 2 s, made a reading of 10 s take 16.8 s, where 15 are allowed.
They now get only the allowance for going ahead, which changes nothing under about 4 s. By reading, a false patience wins no place beyond the others' leeways, and audits keep their turns.

## Declined prompts

A host read a declined prompt to its end, though its gateway counts on that for only 3 s. It then cached it like a conversation that had just been answered. On documents that was a tenth of all prefill.
One mark, from when a prompt is taken to have found another host, now serves for these and for the losers of races.

**We took the limit on reading back, and kept the mark.** Where every answer is audited, a host soon judges what it has declined, and had read less of it. `test_slow_jurors_do_not_keep_a_batch_from_fast_hosts` then failed
on four seeds of eight, against two. So the tenth of prefill is not saved, and this page's figures for prefill are too low by about that.

## What failed

| Option | Result |
|---|---|
| A home declines only what moving would beat | p99 as before, and p99.9 on documents 4.4 against 2.6. Covering the restoring is enough |
| Main memory keeps copies of what the device holds, to save copying them again | Agents 1.17 against 1.04, documents 0.99 against 0.97 |
| Audits never interrupt a reading | Within 0.12 s of nothing, in four comparisons. It would let a flood make jurors late |
| A declined prompt's worth fades over a second | A race's loser then outlasted the end of a live conversation |

## When every host is a slot

Wider slots took these texts past half of the hosts, and so into the draw of unlisted prompts, where fast hosts count less. That sent six long conversations in seven to middling hosts.
It also raised the share of colluders who claim a middling speed from 20% to 23% (computed). So no speed counts in that lot either, and boasters get the same 20% as at any slots.
Its own gain was not timed. **It was [taken out again](slots-by-load.md#what-a-tester-found),** since boasters read more at the peak. The figures below include it.

## Where that leaves it

These compare `06cc766c` with `3d4dab6c`, which also has the wider slots and the hedges. Seeds 7621 to 7623 were not tuned on. The networks were aged for 90 minutes, and the target is 1.2 s.

| Simulated: before, after | p99 | Conversations that colluders read, % | Prefill, s | What is left of the slowest hundredth |
|---|---|---|---|---|
| Agents | 2.67, 0.82 | 22.7, 17.9 | 0.36, 0.31 | Waited 66%, unlisted 23% |
| Private documents | 1.26, 0.77 | 20.3, 18.2 | 0.93, 0.78 | Waited 68%, evicted 20% |
| Retrieval | 2.04, 1.13 | 22.7, 20.3 | 0.86, 0.76 | Waited 57%, evicted 20% |
| Documents | 2.34, **1.68** | 23.2, 18.8 | 0.85, 0.70 | Unlisted 80% |
| Mooncake | 5.04, **4.18** | 24.4, 23.5 | 3.62, 2.79 | Evicted 83% |

- A rare document counts as cached once anyone has sent it, but [the sharing lot](sharing-by-lot.md) keeps it unlisted. Only fast hosts could read it sooner, and boasters would get those prompts.
- Mooncake's users return after minutes to 12,000 tokens. In the study, only eight times the main memory helped. Its readers rose from 1.35 to 1.42.
- A run lasts under four minutes, so few long pauses end within it. Over hours, evictions would weigh more.

On real processes, 0.6.0 and the new code ran side by side: 40 hosts with `peak-ram`, aged for an hour, on five cores that other work shared. The load ran up to 0.25 s late at p99. No answer failed or was wrong.
A run has about 1,000 to 1,500 queries, so its p99 is rough.

| p99 | Seed | 0.6.0 | `bc12245f` |
|---|---|---|---|
| Agents | 7611 | 1.39 | 1.20, run apart. **1.65** at `866597ad` |
| Agents | 7613 | 2.80 | 0.72 |
| Private documents | 7612 | 1.75 | 1.12 |
| Documents | 7614 | 2.43 | 1.19 |

The 1.65 was queues at hosts. That commit lacked the even draw and a mend to the benchmark's ageing, but which gateways draw the lot also differs between runs, and we did not tell these apart.
The 1.20 and the 1.19 were mostly shared text that was read again. Prefill fell by 5 to 23%, and readers fell too. In the agents' runs audits took 0.10 to 0.12 s a query, against 0.07 to 0.08, from about 35 samples each.

**The peak without main memory gains nothing from this page.** Its evictions are [want of room](eviction-beside-pins.md): with main memory the same seeds had 0.65 s against 0.95, so a target of 0.7 allows almost none.

A real host with a graphics card kept only eight contexts in all, which is 65,536 tokens by default, where `peak-ram` has 148,000. Main memory now makes that up to 150,000.

## A call's wait for its jurors

**The target of 4 s is missed, and nothing changed.** Whole nodes had 7.3 and 7.9 s (`experiments/audits/held.py`, 50 hosts, seeds 1 and 2, commit `06cc766c`). Most of the slowest were first steps of 2,500 to 5,500 tokens
at a slow juror, which queued for about as long as it read. `experiments/routing/juror_waits.py` plays only such jurors, with warmer caches and no replacements, on 2,570 calls:

| | p90 | p99 | p99.9 |
|---|---|---|---|
| As it is | 0.65 | 5.17 | 11.2 |
| Every held hearing joins the queue | 0.70 | 4.86 | 10.7 |
| ... by least squares of their whole waits | 0.80 | 4.97 | 8.5 |
| No trimming of conversations' ends | 0.68 | 4.99 | 12.2 |
| All three, and hearings pass nearly all prompts | 0.80 | 5.13 | 10.4 |
| Floor: the slowest juror's own reading, with no queue | | 2.2 | |

No order gains over 6%, since a slow juror reads for about 45% of its time (computed), so long first steps often meet there. Only less work for slow jurors helps:
asking them last, or replacing them sooner. Both give colluders more to read. Our first sketch spared the same slow hosts in every circle, and had 11.7 s, which shows how steep that curve is.
