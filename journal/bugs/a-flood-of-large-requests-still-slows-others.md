# A flood of the largest requests still slows other programs

Status: open

**How it showed.** We sent a gateway [2,000 of the largest requests at once](../counting-what-requests-cost.md#results), while another program asked four short questions a second, one at a time.
All of those were answered, but some took seconds, where the aim is one.

**Causes,** by the questions' traces:

| Wait | Seconds | Why |
|---|---|---|
| To be accepted, just after the flood | 1 to 7 | With 1,024 files, the 1,100 connections ahead of it in the kernel's queue must each be refused first, about 64 at a time |
| At relays and hosts | Up to 10 | Those 13 nodes shared three cores, and were reading the flood's prompts |
| At the entries' limit for one address | Up to 7 | The flood's queries and their audits use it up, and a question that is turned away waits again |

**What failed.** For the last, we let short prompts go first among programs with equally many under way. The worst wait fell from 7 s to 3 in one noisy run, which showed too little.
Letting the program that was served longest ago go first made a simulated question's median wait 13 s, and not 5. The gateway would have to pace itself by the entries' limit, which it only learns by being refused.

**Memory.** After a flood of documents the gateway kept 27 MB more than at its start, but after one with logprobs or of all kinds, 118 to 156 MB. The aim is 100. Only 30 MB of small objects were alive, in 117 of Python's arenas of 1 MiB, each of which one object keeps.
Emptying the caches of candidates freed none.

**Test.** `test_a_question_passes_other_programs_that_use_up_the_entries_limit` is expected to fail. The rest needs thousands of real connections.
