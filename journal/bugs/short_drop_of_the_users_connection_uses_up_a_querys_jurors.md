# A short drop of the user's connection uses up a query's jurors

Status: open

Script: `short_drop_of_the_users_connection_uses_up_a_querys_jurors`. Found by an independent tester, a model.

**How it shows.** Each person runs a relay and a host, and all are honest and up. The gateways' packets are dropped for 7 s. Queries under way with tools or `Hearthnet-Audit: always` are refused as `no_jury`,
up to 9.5 s after the connection is back, with nearly all of their 300 s left. The refusal says that hosts may be down. New queries pass at once, and no plain one was lost.

| People | Lost, of 48 |
|---|---|
| Six | 14 |
| Seven, in two runs | 3 and 2 |
| Seven, without the drop | 0 |
| Eight, ten, or twelve who run one node each | 0 |

`d63faac` has it too. In simulated time, among seven people and on four seeds, it loses the same 13 of 40 queries.

**Cause**, by reading; the traces fit it. While the connection is down, failed paths are replaced by paths through other entries. `Paths._open` records each as a carrier once a share is written to it,
and a carrier's operator may never read that prompt. Afterwards `Search.lacks_jury` holds for every host, and no wait can cure it. [A relay's restart](one_relay_restart_loses_held_answers_among_six_people.md) spends readers in the same way.

**No fix was tried yet.** The tester suggests that, while all links are silent, a query that needs jurors take no new entry that would leave it too few.

**Test.** `tests/gateway/test_spent_readers.py::test_held_answers_outlast_a_short_drop_of_the_users_connection_among_seven_people` is expected to fail with the drop, and passes without it.
