# A batch sent just after an overload was refused on an idle network

Status: fixed

Script: `batch_after_an_overload_is_shed`. Found by an independent tester, a model, who was asked to break the gateway's latest fixes.

**How it showed.** A user stopped a program that was being refused, and 3 s later sent 60 queries at once to an empty gateway. 37 were refused after 5 s. 0.3.0 answered them all.

**Cause.** [An earlier fix](tool_calls_stay_slow_after_overload.md), never released, keeps a queue of under eight overloaded for 10 s after its last refusal. A longer one ended its overload
only if a query found it empty, and the batch's eighth query found seven.

**Fix.** It also ends if all that wait came in the last second. In a true overload the oldest has waited about 5 s.

**Cost.** A client that overloads in bursts, between which its queue empties, has each burst treated as a batch, as in 0.3.0.

**Test.** `tests/gateway/test_queue.py::test_a_batch_that_follows_an_overload_loses_nothing`.

**Since then,** [one kind of trial](../shedding-in-rounds.md) has replaced the rules around it. This one stays, and takes eight arrivals within a second.
