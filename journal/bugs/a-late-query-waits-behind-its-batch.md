# A late query waits behind its program's slow batch

Status: open

T6 of [the loosened tests](../tests-loosened-in-0-5-0.md). It has no script.

**How it shows.** A program's 36 workers share few streams, and one more starts 2 s later. Its first query waits 84.6 s in simulation. Under 0.4.0 it waited under 10.

**Cause.** [A steady flow is served oldest first](../a-queue-that-waits.md), and nothing tells this query from the batch's.

**The attempt.** A worker's next query never makes its flow larger than it has been. So we let a query that does go first, one at a time, if over 32 waited and no other did so within 1.5 s.

| In the queue's model | As it is | With that rule |
|---|---|---|
| The late worker | 84.6 s | 3.5 s |
| Ten questions beside 150 workers on twelve streams | 53 to 55 s | 0 to 1 s |
| ... who think for 6 s between jobs | 50 to 55 s | The same |

**Why it stays.** With the rule, one of 581 queries in `test_a_club_serves_marked_answers_at_four_fifths_of_the_peak` ended as `answer_unchecked`, which that test forbids. Its case had waited 183 s for two full jurors, the longest that it may.
The rule may only have moved that overload's luck, but it was taken out. The late query is served within its deadline.

**Test.** `tests/gateway/test_batches.py::test_a_worker_that_joins_a_slow_batch_late_goes_first_only_once` is expected to fail.
