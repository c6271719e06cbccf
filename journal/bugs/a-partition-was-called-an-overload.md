# Early in a partition, tool calls were refused as an overload

Status: fixed

A tester, a model, saw it in [4 of 747 refusals](../checking-agents-and-apps.md#the-record).

**How it shows.** Twelve simulated hosts are busy with tool calls, and half are then cut off with three of seven relays. In ten seeds, 113 of the next 280 calls were refused as `overloaded`. On a less busy network none was.

**Cause.** The gateway's lease still holds, so it knows of no outage. No host that it reaches has enough jurors. But some of those who are left are at work on older cases, so the query waits for room, and is refused for want of it.

**Fix.** A held answer's refusal for want of room says `no_jury` if over a third of its model's jurors have lately missed a request, and not been heard since. No wait changes.

**What failed.**

- Treating such a host as an outage during the search, and not as full. That left 59, since a query keeps the cause that its queue last met.
- Saying `no_jury` if every host seems away or lacks a jury. That left 21, and its test broke with the next change to polls. A host stops seeming away when it is due for another try, heard or not.

**Test.** `tests/gateway/test_causes.py::test_a_partition_is_not_called_an_overload_because_the_jurors_who_are_left_are_busy` has three of those seeds. We didn't run the others again.
