# Early in a partition, tool calls were refused as an overload

Status: partly fixed

A tester, a model, saw it in [4 of 747 refusals](../checking-agents-and-apps.md#the-record).

**How it shows.** Twelve simulated hosts are busy with tool calls, and half are then cut off with three of seven relays. In ten seeds, 113 of the next 280 calls were refused as `overloaded`. On a less busy network none was.

**Cause.** The gateway's lease still holds, so it knows of no outage. No host that it reaches has enough jurors. But some of those who are left are at work on older cases, so the query waits for room, and is refused for want of it.

**Fix.** A refusal for full hosts or jurors says `no_jury` if every host seems away or lacks a jury. No wait changes. Then 21 of the 280 say `overloaded`.

**What failed.** Treating such a host as an outage during the search, and not as full. That left 59, since a query keeps the cause that its queue last met.

**Still open.** A host seems away for 5 to 10 s, and is then counted on again until it misses another request.

**Test.** `tests/gateway/test_causes.py::test_a_partition_is_not_called_an_overload_because_the_jurors_who_are_left_are_busy`, of which one seed is expected to fail.
