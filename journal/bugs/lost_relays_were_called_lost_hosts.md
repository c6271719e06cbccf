# Lost relays were called lost hosts

Status: fixed

This is P2, found in a browser by an independent tester, a model.

**How it showed.** With nine of ten relays killed in mid-answer, the user read that no verified host could be reached.
All eight were running.

**Cause.** A query that ran out of hosts or retries always named the hosts, since a host that is gone loses its paths
too.

**Fix.** The client counts the exchanges in a row that failed among the relays. From the second, the refusal is
`no_relays`. It costs nothing.

**Test.** `test_an_answer_that_has_lost_its_relays_does_not_blame_the_hosts`.
