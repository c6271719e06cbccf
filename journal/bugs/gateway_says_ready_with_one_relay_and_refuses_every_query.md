# A gateway said that it was ready with one relay

Status: fixed

Script `gateway_says_ready_with_one_relay_and_refuses_every_query`. Found by an independent tester, a model.

**How it showed.** After a recovery that left one relay, `/health` answered 200, and then 10 of 10 queries were refused as `no_relays`.

**Cause.** A gateway learned that no path can be built only by trying one.

**Fix.** It is not ready while the roster lists one relay.

**Test.** `tests/gateway/test_outages.py::test_a_gateway_is_not_ready_while_one_relay_is_listed`.
