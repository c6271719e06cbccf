# A stranger could make a healthy relay report that it is unreachable

Status: fixed

**Script:** `busy_peers_make_a_healthy_relay_unreachable`. Found by a tester of this release's fixes, a model.

**How it showed.** A client asked the other relays to dial it 50 times a second. A relay that had restarted then gave 503,
with its port open.

**Cause.** [The new check](unreachable_relay_says_all_is_well.md) shared one allowance of dials with strangers, and silence
counts as a failed dial.

**Fix.** Each listed relay has an allowance of its own.

**Test.** `tests/relay/test_reach.py::test_a_flood_of_strangers_requests_does_not_stop_a_listed_relay_being_dialled`.
