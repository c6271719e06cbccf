# A batch that requeues its refused jobs is refused for good

Status: fixed

**Script:** `batch_that_requeues_is_refused_for_good`. Found by an independent tester, a model, who reviewed [the fix for batches that retry](batch_that_obeys_retry_after_is_refused_for_good.md).

**How it shows.** 150 workers on 24 streams put each refused job at the end of their list, and take the next. A minute after one bump, 83% of queries are still refused. 0.3.0 refused 81%. As many answers are given as without the bump.

**Cause.** A request that returns is taken for a worker that slept, though that worker is busy with another job. So refusals themselves look like growth, and the overload never ends.

**Fix.** Sleepers are no longer counted. [The queue stops refusing now and then](../shedding-in-rounds.md), and looks only at how many queries are open. A refused request that returns is never growth.
That page has the options that failed, and the cost.

**Test.** `tests/gateway/test_batches.py::test_a_batch_that_requeues_refused_jobs_recovers_from_a_bump`.
