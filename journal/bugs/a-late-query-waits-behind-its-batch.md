# A late query waits behind its program's slow batch

Status: open

T6 of [the loosened tests](../tests-loosened-in-0-5-0.md). It has no script.

**How it shows.** A program's 36 workers share few streams, and one more starts 2 s later. Its first query waits 84.6 s in simulation. Under 0.4.0 it waited under 10.

**Cause.** [A steady flow is served oldest first](../a-queue-that-waits.md), and nothing tells this query from the batch's.

**Why it stays.** Nothing was tried. The query is served within its deadline.

**Test.** `tests/gateway/test_batches.py::test_a_worker_that_joins_a_slow_batch_late_goes_first_only_once` is expected to fail.
