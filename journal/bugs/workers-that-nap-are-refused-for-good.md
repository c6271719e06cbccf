# Workers that sleep and then take another job can be refused for good

Status: fixed

The queue now [lets every batch wait](../a-queue-that-waits.md), as `tests/gateway/test_batches.py` checks. The rest of this page is from before that.

Found in a model of the queue, while we [replaced its rules](../shedding-in-rounds.md). It has no script. 0.3.0 had no way out of an overload for any pool of workers.

**How it shows.** A large batch adds its workers slowly, and so is taken for an overload. Its refused workers sleep, and then go on to other jobs. In 10 runs of 24, half of which began slowly, it was still refused after 200 s.
So was a batch that retries, if all of its requests have the same messages, in 7.

**Cause.** When refusals stop, the sleepers wake and the queue grows. Only a request that was refused before tells them from new load, unless all were once open together. The first trial allows for that many, which cured 6 runs and 7.

**What failed.** We let each refusal of the last round excuse one more query. No batch then stayed refused, but a true overload's queue was over three times as long, and once outlasted it by 68 s.
Doing so in every sixth trial cured these batches in about a minute, and still doubled that queue. Either way a slow network can miss its 15 s after an overload, which is a promise.
[Later attempts](../shedding-in-rounds.md#more-room-in-a-trial) left these runs as they were. Testers, who were models, found two wider forms, [after an overload](batch_begun_at_once_never_recovers_from_an_overload.md) and [with pauses between jobs](batch_that_pauses_between_jobs_is_refused_for_good.md).

**Test.** `tests/gateway/test_batches.py::test_a_batch_whose_workers_sleep_and_then_take_another_job_recovers` is expected to fail with a slow start.
