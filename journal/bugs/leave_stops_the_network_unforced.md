# `leave` stopped the network unforced

Status: fixed

Script: `leave_stops_the_network_unforced`. Found by an independent tester, a model, whose part was the operator's tools.

**How it showed.** With one newly invited host, three of six founders could `leave`, and every query was then refused.

**Cause.** `leave` counted verified members, and gateways counted those with seats.

**Fix.** `leave` asks [one rule](../one-rule-for-serving.md) what it would say without the node. The newcomer also sits within 40 s now.

**Test.** `test_leave_objects_exactly_when_the_network_would_stop_serving`.
