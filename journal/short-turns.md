# Short turns

**Problem.** Promise 1 allows an ending to be 0.25 s late. Under 0.6.0 (commit `25a1af8b`), three requests of 251 messages made other queries later than that
(`long_conversations_make_other_queries_late`), and so did [very long answers](bugs/a-burst-ends-late.md#very-long-answers) on two crowded cores (`fixed/deadline_missed_in_burst`).

[The two sides](two-sides.md) removed the record of readers, and with it all late endings in both scripts. But those scripts watch only queries that are already open, which a gateway ends early when its loop lags.
`experiments/lateness.py` also sends a new query every 50 ms, with a deadline of 0.5 s, beside 23 kinds of large request in all four APIs. Those were still late.

## Cause

We expected to find single long pieces of work, and sampled the stack in every slow turn of the loop. There was one: an earlier answer with 15,000 broken tool calls took 0.1 s to outline.
Outlining went to a thread only if a prompt had many messages.

Otherwise no turn took over 0.2 s, and yet a page that takes no work waited 0.8 s. A client needs about seven turns, from `accept` to its last byte. In each of them every link could be read for 10 ms,
late timers could run for 20, and new requests for 20 more. So a client waited for seven times the sum.

## Design

- All of a gateway's large reads share one stretch, and take turns by slices of 16 KB. While any waits, small reads share another.
- A relay or a host has no client to tell, so there each read [has a stretch of its own](#only-gateways-share).
- A stretch is 5 ms, for links, timers and requests alike.
- When links have used theirs up, the loop gets eight free turns, which take microseconds if they are empty. A client then waits for about one stretch, and not for seven.
- If other work fills those turns, and no deadline is near, the next stretch [is longer](a-gateways-cpu-and-memory.md#a-full-core).
- A prompt is outlined in a thread by its size.

## What each change gave

These are single runs on a busy shared machine. Compare only within a row.

| Change | Cores | Longest wait for a page, s | Before | After |
|---|---|---|---|---|
| Links share 10 ms, and each still gets one slice | 4 | Long answers; long streams | 0.57; 0.68 | 0.35; 0.30 |
| Then 5 ms for timers and requests | 2 | 384 prompts; a burst of 1,000 | 0.58; 0.51 | 0.20; 0.37 |
| Outlining by size, with the above | 2 | Broken calls | 0.47 to 0.71 | 0.07 to 0.10 |
| Then eight free turns, in two runs | 2 | Three kinds of long answer | 0.35 to 0.55 | 0.11 to 0.39 |

The whole network and the load then ran on two cores, where hosts that answer at once leave the gateway as little as a sixth of one. The first three columns ran alternately, and the last 25 minutes later.
Each cell has the late queries of three runs, and then the latest ending in seconds.

| Load | 0.6.0 | No record of readers, `a4950f3f` | All but the free turns | `fdf5bc05` |
|---|---|---|---|---|
| 30 requests of 251 messages | 0, 0, 0; 0.19 | 0, 0, 0; 0.04 | 0, 0, 0; none | 0, 0, 0; 0.01 |
| Broken calls | 10, 17, 16; 0.98 | 0, 0, 2; 0.30 | 0, 0, 0; none | 0, 0, 0; none |
| 384 prompts in three requests | 0, 0, 0; 0.18 | 0, 0, 0; 0.24 | 0, 0, 0; 0.09 | 0, 0, 0; 0.08 |
| 60 answers of 130,000 tokens | 142, 123, 137; 3.82 | 0, 0, 52; 1.66 | 1, 6, 41; 0.69 | 0, 0, 0; 0.16 |
| The same, streamed | 134, 146, 136; 3.40 | 55, 28, 50; 1.38 | 5, 0, 14; 0.41 | 0, **2**, 0; **0.29** |
| 30 such answers with 32 stops | 94, 101, 116; 2.65 | 4, 2, 7; 0.31 | 7, 5, 11; 0.39 | 0, 0, 0; 0.12 |
| A burst of 1,000 | 0, 0, 0; 0.17 | 0, 0, 19; 0.52 | 0, 0, 0; 0.11 | 0, 0, 0; none |
| ... of which completed in 5 s | 552, 628, 541 | 826, 700, 1,000 | 568, 787, 634 | 815, 858, 935 |

The other loads, such as 20,001 messages in each API, 512 tools, huge schemas and `n` of 16, had no late ending on four cores even before these changes.

## What is left

- Two of the last column's 5,200 queries were late, by up to 0.29 s. Some work is still done in one piece: ending an answer of 130,000 tokens takes about 0.1 s of CPU, and a garbage collection took 0.03 s.
- `fixed/deadline_missed_in_burst` had no late ending in five runs on two cores, three of them beside two busy loops. But it also wants some of its long answers to complete, and none does, on two cores or on four. So it still fails, as under 0.6.0.
- While a deadline is near, a gateway whose core is full takes in new requests while its streams wait. [Their pauses](a-gateways-cpu-and-memory.md#a-full-core) are then longer.
- A gateway's clocks don't count the wait of unread bytes, so it might hold that against a host. Nobody has tried that, or a host at its limit.

**Tests.** `test_the_floods_of_many_links_share_one_stretch_and_leave_turns_free` and `test_the_loop_does_not_hash_a_long_conversation`.
With the shorter stretch, `test_a_burst_that_waits_only_for_its_gateway_is_served_past_half_time` passes with real doors too.

## What a tester found

A tester, a model, tried the first design (commit `c3a71912`), in which the oldest read went first and small reads never waited. It had brought two faults.

**Busy links starved, and were then closed as silent.** A bare listener spent 0.2 ms on each message, while one more link sent it 20 KB at a time. These are that link's median waits, in single runs.

| Load | 0.6.0 | Oldest first | All reads take turns by slices |
|---|---|---|---|
| 8 floods | 0.05 s | 1.02 s | 0.14 s |
| 60 floods | 1.3 s | 2.8 s | 1.0 s |
| 4 floods, and 200 quiet links that take 0.9 of the core | 0.7 s | 4.7 s | 0.5 s |
| ... that would take 1.3 | 2.7 s | Never, and 8 links closed | 1.0 s |

**A full relay could not tell.** It sheds by how late its timers are, and stretches keep those on time. Taking turns made that worse, probably since the links between relays then fell behind too.
These are the queries of 40 that completed in `experiments/lane.py forwarders --relays 7 --seconds 20`. Other work shared the cores, so each run also has the part of a core that its forwarders got.

| Design | Runs | The other queries |
|---|---|---|
| 0.6.0 | 40 (0.95), 40 (0.95), 40 (0.78), 26 (0.44) | Mostly refused |
| Oldest first | 14 (0.83), 40 (0.71) | Out of time |
| All reads take turns | 2 (0.94), 40 (0.89), 3 (0.76) | Mostly out of time |
| ... and a round of slices counts as lag | 40 (0.69), 8 (0.71) | Out of time |
| ... and small reads have their own stretch | 37 (0.77), 4 (0.72), 0 (0.59) | Mostly out of time |
| ... and the oldest read's age counts instead | 30 (0.82), 40 (0.60), 24 (0.54), 2 (0.24) | Mostly refused |

So few runs on crowded cores show how a relay fails, and hardly which design carries more. The last may refuse somewhat sooner than 0.6.0. In the first four, two of them 0.6.0's, blocks kept their pace and no lease lapsed.

**What held.** With the first design, a frame cost a relay 29.0 to 29.4 µs at 20,000 a second, and 26.4 to 28.9 under 0.6.0, in three runs each. Taking turns changed late endings by less than the noise: beside 60 long streams,
0, 51, 9 and 0 queries were late with it, and 53, 0, 3 and 38 without, in pairs that ran at once. The latest of all our runs was 1.25 s late, on cores far more crowded than above.
An answer's last frame sets off about six passes over all of its tokens, none over a third of the cost. That is open: `test_promise_1_ending_a_very_long_answer_holds_up_no_deadline`.

## Only gateways share

On quiet cores the last of those designs was plainly worse than 0.6.0. We had guessed that one way of reading would suit all three programs. So relays and hosts went back to a stretch for each read,
and a relay sheds by its timers again. These are the queries that completed in `experiments/lane.py forwarders --relays 7 --seconds 20`, on a 32-core AMD EPYC virtual machine. Each pair of rows ran alternately.

| Design | Of 40 | Of 60 | Of 100 |
|---|---|---|---|
| 0.6.0 | 40, 40, 40 | 60, 60, 60 | 95, 100, 100 |
| All nodes share stretches, commit `195d6b62` | 38, 38, 31 | 59, 36, 46 | 88, 54, 37 |
| 0.6.0 | 39, 40, 40 | 60, 55, 54 | 100, 60, 100 |
| **Only gateways do, commit `b6e3dfa3`** | 32, 40, 40 | 55, 60, 60 | 10, 100, 100 |

The forwarders' core is full in every cell, so a run either just keeps up or collapses. The chosen design's first run was the worst of all, and its other two lost nothing. Three runs don't show whether it collapses more often than 0.6.0.

Taking turns by slices brought one more fault, which the full tests caught. A link that was closed after its first slice kept the rest of its read until garbage was collected. So 5,000 bad handshakes from one address
took a relay past its 160 MB, in three runs of three. A link now drops those bytes as it closes, and the flood adds 12 to 14 MB, where it added 19 to 22 under 0.6.0.
