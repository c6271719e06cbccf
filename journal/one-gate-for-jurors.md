# One gate for jurors

**The problem.** Two gates kept a gateway from beginning what jurors couldn't check. [Polls](what-jurors-keep.md#overload) held back first turns. An older average of how late findings had been
held back everything else, conversations under way included. We suspected it of [wasting fast hosts](bugs/slow-jurors-fill-up-first.md).

**The rule.** The average is gone. Jurors are polled for every conversation of which the gateway has answered no turn, even if it begins with examples. A juror is behind with three readings to do, where it was two.

Each cell is one simulated run for each seed. The first two rows are the load of `test_tool_calls_can_use_nine_tenths_of_the_hosts_summed_speed`.

| | Both gates | Only the old polls | Behind at three readings | And polled for examples too |
|---|---|---|---|---|
| Refused of 134 at nine tenths of equal hosts' speed, seeds 1 to 5 | 0, 0, 0, 16, 13 | 17, 1, 0, 6, 9 | 0, 3, 0, 1, 3 | |
| ... on seeds 6 to 9, which we didn't tune on | 0, 0, 0, 0 | | 10, 0, 3, 0 | |
| Refused of 147 at that load on the peak's mix | 35 | 33 | 31 | |
| 150 calls with examples, at twice the mix's capacity: served | 77, 68 | | 71, 72 | 75, 72 |
| ... and those that ran out their deadlines | 4, 18 | | 5, 6 | 0, 0 |
| A club with 14 new keys: refused of 717, and ended unchecked | 49, 0 | 23, 2 | | |

So the average was not what wastes fast hosts. Nor are polls, since 35 of the 147 were refused without them, or barring a writer whose case is overdue (38).
Near capacity the two designs differ by no more than seeds do, and the fresh seeds favour the old one. Four readings refused 5, 3, 0, 0 and 5.

**Cost.** Calls that are admitted in an overload wait 15.5 s at the median, not 12.3. After a gateway's restart, each conversation's next step counts as new. Young keys are no longer skipped for slow findings alone.
Steps of conversations under way are limited only by overdue cases, the uplink and memory.
