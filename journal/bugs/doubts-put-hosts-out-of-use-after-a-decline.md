# After a long decline, three colluders' doubts put honest hosts out of use

Status: open

A tester, a model, found this in the simulator. [The highest peak](../one-pool.md#a-long-outage) brought it.

**How it shows.** A network has lost about two thirds of its members, so it refuses held answers until the founders vote for `shrink`. Three colluders doubt every honest answer. Each answer is audited.

| Hosts | Queries | Colluders write, of the last 200 | The same with a highest peak of 40 | Honest hosts that are then out of use |
|---|---|---|---|---|
| 8 | 800 | 68 | 200 | 5 of 5 |
| 12 | 2,000 | 44 | 61 | 3 of 9 |

Each ran once, with the highest peak set by hand. Fewer audits should only slow it. Colluders who fail honest answers, and don't merely doubt them, gained nothing: four of 14 were tried.

**Cause.** Three doubts in a row end a case undecided, and put its host on probation. A doubted host's plain answers must pass as held ones do, and only such a pass ends the probation.
That check now goes by the highest peak, so it can't be met, and the gateway skips the host until it restarts or the vote carries.

**Options, not built.** A doubted host could take the lead of 2 that other hosts on probation then get, but that weakens a check in order to serve.
Better, a probation's check could go by the peak that fades, as verdicts do. The lead alone says today which peak counts, and an answer that turns out to be held reuses a pass of that lead. So the two must first be told apart.

**Test.** `test_colluders_who_doubt_every_answer_gain_no_queries_after_a_long_decline` is expected to fail until the smaller size is accepted, and passes afterwards.
