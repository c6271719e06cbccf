# A query that had met one short outage got no grace for the next

Status: fixed

A lead from an independent tester, a model, who read it in the code. We showed it in simulated time, and have no script.

**How it showed.** A query waited out one second without jurors, and a host began to read its long prompt. That host died two seconds later, in another such second, and the query was refused at once.

**Cause.** Only a token ended an outage, so the reading counted as part of the first.

**Fix.** A host's acceptance ends it too, but only once between tokens. Otherwise hosts that accept and give nothing could hold a query until its deadline.

**Tests.** `tests/gateway/test_grace.py`.

**Cost.** Among such hosts a refusal can come one grace and one round of attempts later. A third outage before any token still gets no new grace.
