# A dropped share makes its host late

Status: fixed

It was found in [traces of simulated queries](../repairing-sooner.md), and has no script.

**How it showed.** Among lying relays, about one query in a hundred called an honest host late soon after it had accepted. The host was blamed and probed, and up to three more hosts read the prompt.

**Cause.** A host's patience counts from when the request left, with one round trip. A repair takes a second. The hedge's due time allowed for that, but lateness came first.

**Fix.** A request that was repaired gets a second round trip for both, and no third. In simulation 0.27% of queries then had a late host, where 1.22% had.

**Cost.** A staller can ask for a repair, and so hold a query about 0.3 s longer.

**Test.** `tests/overlay/test_exchange.py::test_a_host_is_not_late_for_a_share_that_a_relay_dropped`.
