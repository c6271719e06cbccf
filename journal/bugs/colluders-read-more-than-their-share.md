# Colluders read more than their share

Status: open

K31, known from the threat model. It has no script.

**Cause.** A query that an honest host declines goes to another, and colluders with ample hardware decline nothing. [Sharing by lot](../sharing-by-lot.md) made it worse, since more prompts miss and are declined: from 24% of queries to 29% at the peak, and from 33 to 68% at three times its load. Those who only refuse or stall now read 45% of conversations, where they read 19%.
The earlier figures are of 100 hosts and four seeds, and these of 60 and two.

**The attempt.** We made a query stay with the first host that it drew: no spare, no race, and no turning away at doors. `routesim`, 60 hosts, two seeds, 40 s after 60 s:

| | Queries completed | Read by colluders who decline nothing, and lie as doors |
|---|---|---|
| Today | All | 28 and 30% |
| Staying | 81 to 92% | 11 and 16% |

So the excess is the price of serving the queries that a first host has no room for. Refusing a tenth or more of the peak is worse, and it was not kept. A cap on one answer's readers would likewise fail answers that
repeated faults now only delay, and was not built.

**Test.** `tests/lab/test_known_leaks.py::test_colluders_read_no_more_than_their_share_of_queries` is expected to fail.
