# A damaged verdict made `/verdicts` overflow the stack

Status: fixed

**Script:** `damaged_verdict_overflows_the_stack`. Found by an independent tester, a model, whose part was the ledger and its
disks.

**How it showed.** One byte of a stored verdict went bad under a running gateway. The next request got 500, and the log a
`RecursionError`.

**Cause.** `read` found no page and called `_fill`, which believed the list complete and called `read` again.

**Fix.** `_fill` answers only those readers whose page it has. The others wait until the store has started over, or get 503.

**Test.** `test_a_verdict_that_cannot_be_read_is_refused_and_overflows_no_stack` in `tests/ledger/test_verdict_lists.py`.
