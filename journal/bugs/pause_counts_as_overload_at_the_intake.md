# A gateway's pause was taken for overload at its intake

Status: fixed

A tester, a model, found it. Its script is `pause_counts_as_overload_at_the_intake`. It came with [the fix for bursts](a-burst-ends-late.md).

**How it showed.** After a pause of 37 s, a gateway refused 128 of 200 requests that had 23 s left.

**Cause.** A request waited to be parsed for a share of its deadline, counted from its arrival.

**Fix.** After a pause, it waits for that share of the time that is left.

**Cost.** A turn of the loop that takes over a second counts as a pause, and so leaves less time for refusing a burst.

**Test.** `test_a_pause_of_the_gateway_is_not_taken_for_overload`. In the script and its control, all 200 complete.
