# Small clubs refused queries after one fault

Status: open

K75. Testers, who were models, saw each of these once, and left no script. We could not repeat them, and changed nothing.

| What was seen | What we ran, with six people and four or six relays |
|---|---|
| One machine's death had 24 of 54 tool calls refused | Seven deaths on real processes lost none of 728 queries. Nor did 36 simulated deaths, pauses and restarts lose any |
| With all relays down for 5 s, 17 of 18 answers ended as `no_jury` | In 24 simulated outages of 5 or 8 s, every answer under way completed. On real processes one run lost none of 32, and one lost 10 as `no_relays` |
| Plain streams ended as `answer_unchecked`, with two of seven people cut off, or with entries at their limit | None did so in these runs, which had neither condition |

The ten ended 10 s after the relays died, which is as long as an answer waits for any outage. The machine was crowded, so the relays were probably slow to start. A simulated outage of 10 s loses answers too.
We didn't run 0.5.0, so we don't know whether another fix cured the first two, or our load misses them.

**Again, on real processes.** Six people had four relays and three gateways. Each run had 270 streamed turns in a minute, of chats and of conversations with tools, with deadlines of 90 s. One person's host and relay met a fault after 10 s.
We ran two deaths, three freezes of 40 s (one of a person with no relay), one of 7 s, a kill with a restart, a stop with a restart, and a host's `pause`. None of the 2,430 queries was lost, and the slowest took 9.1 s.

**Tests.** Those of `tests/gateway/test_club_faults.py` pass. No test can be expected to fail until someone repeats the fault.
