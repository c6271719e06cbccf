# Circles gave colluders work, and jurors' time

Status: fixed

A tester, a model, found these by reading, and measured them on simulated whole hosts. None passed a forgery.

**A host drew calls by its choice of model.** A circle came from the model's pool, and one of it wrote. With several models a member judges one by lot, so few of a pool serve its model, but a colluder can choose to.
With four models on 64 hosts, the 4 of a model's 16 hosts that also judged it wrote 204 of 240 calls. Now its hosts that judge another model are ranked by the same secret, and may write if they rank among the circle.

**One liar multiplied jurors' work by seven.** Each fail or doubt went to three of the writer's jury, drawn anew, who read the whole conversation. A reader risks nothing by that lie, and most circles have a colluder.
An agent of 25 steps then took 553 s of jurors' time in place of 80, and 23 jurors read it in place of 6. Now a conversation keeps the order of those jurors too, by another secret, and they cache it.

Colluders can learn that they are first in that order. But readers still withhold the forgery, and it is filed with the next epoch's jury in a fresh order.
Using the circle's own order would have sent an honest member's fail to the very colluders who had passed the answer.

**Sparing slow jurors raised a divided pool's lead steeply,** since that lead allows for far over 15% of colluders. Now none is spared there.

| Members, models | Lead with a sixth spared | Colluders read | Lead with none | Colluders read |
|---|---|---|---|---|
| 200, 2 | 12 | 93% | 10 | 84% |
| 400, 4 | 24 | 99.7% | 18 | 96% |
| 1,000, 3 | 14 | 95% | 11 | 86% |

**Any id in `trusted_jurors` exempted a gateway from polls,** though the juror was away or unknown, and a whole circle then read. Now only one that can read does.

**Tests.** `tests/audit/test_circles_with_colluders.py`, and `tests/audit/test_trusted_jurors.py::test_only_one_that_can_read_lets_a_conversation_begin_while_other_jurors_are_full`.
