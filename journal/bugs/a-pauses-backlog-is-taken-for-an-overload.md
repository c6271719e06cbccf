# A pause's backlog is taken for an overload

Status: fixed

It has no script. Seeds 710052 and 710536 of `hearthnet lab run random` showed it.

**How it showed.** After both gateways had been paused, for 79 and 40 s, 11 of 262 and 15 of 419 later queries were refused as `overloaded`. All were tool calls.

**Cause.** The jurors were truly full, for about 30 s, but with the gateways' own backlog: some 55 calls each in the first seed. New calls have a queue of their own, which takes turns with that pile.
It grew by eight, which counts as an overload, and so each was refused after 5 s of its 60. Nothing was asking for more than there was.

**Fix.** A queue may grow by as many queries as are still open from a pause, since each of those can keep one of its own waiting. Neither seed loses a query now.

**Cost.** A true overload that begins with a pause is shed later, by the size of the pile. A gateway doesn't know of another's pile.

**Wrong guess.** We also suspected the gate on slow findings, and [changed it](slow-jurors-fill-up-first.md) at the same time. A run without that change passed both seeds too. It had one more change, which we didn't keep.

**Test.** `tests/gateway/test_pauses.py::test_calls_that_wait_behind_what_piled_up_during_a_pause_are_not_taken_for_an_overload`
