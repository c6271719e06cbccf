# A batch that spends seconds between jobs is refused for good

Status: fixed

The queue now [lets every batch wait](../a-queue-that-waits.md), as `tests/gateway/test_batches.py` checks. The rest of this page is from before that.

A tester, a model, found it with `batch_that_pauses_between_jobs_is_refused_for_good`. 0.3.0 has it too. It is a wider form of [a known issue](workers-that-nap-are-refused-for-good.md), whose remedy, to retry each job in its own worker, it showed to be wrong.

**How it shows.** 200 workers join over 20 s, retry twice, and spend 4 s between jobs. After 95 s, 340 of 437 queries are still refused.

**Cause.** While it is shed, jobs that are given up end too, so more workers are between jobs. In a trial they come back with new requests, which is growth.

**What failed.** We let a trial grow by what the network serves in 4 s. In one run the script's last 30 s then had 0 of 92 refused, though refusals went on for over 75 s. But overloads had longer queues, and another kind of batch got stuck. [The numbers](../shedding-in-rounds.md#more-room-in-a-trial).

**Tests.** `tests/gateway/test_batches.py::test_a_batch_that_pauses_between_jobs_recovers_from_a_slow_start` is expected to fail with a pause of 6 s. With 4 s the model just recovers.
`test_a_batch_that_is_refused_for_good_is_served_once_it_is_begun_again_at_once` checks the new remedy, in that model only.
