# After a long decline, three colluders' doubts put honest hosts out of use

Status: fixed

A tester, a model, found this in the simulator. [The highest peak](../one-pool.md#a-long-outage) brought it.

**How it shows.** A network has lost about two thirds of its members, so it refuses held answers until the founders vote for `shrink`. Three colluders doubt every honest answer. Each answer is audited.

| Hosts | Queries | Colluders write, of the last 200 | The same with a highest peak of 40 | Honest hosts that are then out of use |
|---|---|---|---|---|
| 8 | 800 | 68 | 200 | 5 of 5 |
| 12 | 2,000 | 44 | 61 | 3 of 9 |

Each ran once, with the highest peak set by hand. Fewer audits should only slow it. Colluders who fail honest answers, and don't merely doubt them, gained nothing: four of 14 were tried.

**Cause.** Three doubts in a row end a case undecided, and put its host on probation. A doubted host's plain answers must pass as held ones do, and only such a pass ends the probation.
That check now goes by the highest peak, so it can't be met, and the gateway skips the host until it restarts or the vote carries.

**Fix.** Every check of a plain answer goes by the peak that fades, as verdicts do. The lead alone used to say which peak counts, and now `Plan.plain` does too.
We feared that an answer which turns out to be held would reuse such a pass. It doesn't: all its parts are checked anew, by the highest peak.

A deep night can still leave a doubted host too few readers. [The rule on deadlocks](one_liar_takes_all_queries.md#deadlocks) covers that.

**Not built.** A doubted host could take the lead of 2 that other hosts on probation then get, but that weakens a check in order to serve.

**Tests.** `test_colluders_who_doubt_every_answer_gain_no_queries_after_a_long_decline`, and `test_a_probations_pass_after_a_long_decline_releases_no_answer_that_turns_out_to_be_held`.
