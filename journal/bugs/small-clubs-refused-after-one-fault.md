# Small clubs refused queries after one fault

Status: partly fixed

K75. Testers, who were models, saw each of these once, and left no script. We could not repeat the first two. The third repeated, and is [fixed](#the-unchecked-streams).

| What was seen | What we ran, with six people and four or six relays |
|---|---|
| One machine's death had 24 of 54 tool calls refused | Seven deaths on real processes lost none of 728 queries. Nor did 36 simulated deaths, pauses and restarts lose any |
| With all relays down for 5 s, 17 of 18 answers ended as `no_jury` | In 24 simulated outages of 5 or 8 s, every answer under way completed. On real processes one run lost none of 32, and one lost 10 as `no_relays` |
| Plain streams ended as `answer_unchecked`, with two of seven people cut off, or with entries at their limit | Both repeated in simulation, the first with seven people |

The ten ended 10 s after the relays died, which is as long as an answer waits for any outage. The machine was crowded, so the relays were probably slow to start. A simulated outage of 10 s loses answers too.
We didn't run 0.5.0, so we don't know whether another fix cured the first two, or our load misses them.

**Again, on real processes.** Six people had four relays and three gateways. Each run had 270 streamed turns in a minute, of chats and of conversations with tools, with deadlines of 90 s. One person's host and relay met a fault after 10 s.
We ran two deaths, three freezes of 40 s (one of a person with no relay), one of 7 s, a kill with a restart, a stop with a restart, and a host's `pause`. None of the 2,430 queries was lost, and the slowest took 9.1 s.

**Again, in simulation.** In 160 seeds, one of six people's machines died, lost power, paused or restarted, for 1 to 35 s or for good. In 54 it ran an entry. None of 8,836 turns of chats and tool calls was lost, even before the fixes below.

No test of the first two can be expected to fail until someone repeats them.

## The unchecked streams

**Two of seven cut off.** In three of twelve seeds, 2 to 6 of 35 plain streams ended so. In one, 16 more queries were then refused as `no_jury`.

Both people were readers, which leaves two where a held answer needs three. So tool calls ended undecided, and their honest hosts got a probation. That asked a held answer's lead of every plain answer, which the same two could never give.

| Option | |
|---|---|
| No probation for absent jurors | Not built. A cheat whose jurors are kept away would go back to being sampled |
| Let two passes end a probation | Not built, since it would weaken every probation |
| **While the roster has too few readers for a held answer, ask a lead of two** | Kept, only for a host that no juror has doubted. A check that was open when readers left is made again. The probation stays |

The cost is in odds. At such times these hosts used to be skipped. Now colluders can pass up to 1 in 24 of such a host's wrong plain answers, as with marked ones. A host with no probation is only sampled. Held answers are refused as before.

**Entries at their limit.** A hearing that the user's own entries refused counted as no finding on its way, so its case ended after 30 s. An answer that has been shown now waits for them, as it does for full jurors.
If they stay full, it fails later: at its deadline, or after 30 of its case's waits.

**Tests.** The last three of `tests/gateway/test_club_faults.py` fail without these fixes. Neither fix was run on real processes.
