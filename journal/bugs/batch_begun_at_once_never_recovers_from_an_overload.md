# A batch whose workers sleep never recovers from an overload beside it

Status: fixed

The queue now [lets every batch wait](../a-queue-that-waits.md), as `tests/gateway/test_batches.py` checks. The rest of this page is from before that.

A tester, a model, found it with `batch_begun_at_once_never_recovers_from_an_overload`. It is a wider form of [a known issue](workers-that-nap-are-refused-for-good.md).

**How it shows.** 80 workers start together, and sleep after a refusal before they take another job. Their program sends 10 more queries a second for 30 s. From 75 to 105 s after that, 100 of 195 queries are refused.

**Cause.** Only the first trial has room for the batch's earlier size. If the overload outlasts it, the sleepers that wake in later trials look like growth.

**What failed.** We gave every trial that room, and the script then refused 0 of 96. But a burst that is gone looks just like a batch that sleeps, and overloads that began with one were over later. Two narrower forms had that cost too. [The numbers](../shedding-in-rounds.md#more-room-in-a-trial).

**Test.** `tests/gateway/test_batches.py::test_a_batch_recovers_from_an_overload_that_outlasts_a_trial` is expected to fail with workers that sleep. It passes with those that go on at once, or retry.
