# A batch that got under four streams was refused for good

Status: partly fixed

The author of [the queue that waits](../a-queue-that-waits.md) noted it. A tester, a model, measured it in the queue's model.

**How it showed.** A batch that started slowly, and retried as the official clients do, had 80% of its tries refused for as long as it ran.

**Cause.** Its start passed for a light user's overload. Its refused workers slept, and their return counted as new load, which renewed that judgement.

**Fix.** A query is no new load if it comes within a second of when a refused one was told to return, or takes the place of one that was served.
Of 36 such batches on one to three streams, all were still refused after 200 s, and now two are.

**Cost.** A starved program that sends two to five queries a second always seems to be returning. So it is judged anew each minute, and for up to 6% of the time its queue holds 15 to 24 s of arrivals. It held at most 12.

**Still open.** Those two pause after their last retry, and so return unannounced. And a quarter of slow-starting pools whose workers think for random times lose one backlog in their first 70 s, on any number of streams.

**Tests.** One case of `tests/gateway/test_batches.py::test_a_batch_that_gets_few_streams_recovers_from_a_slow_start` is expected to fail, and so is
`tests/gateway/test_batches.py::test_workers_that_think_for_random_times_lose_nothing_as_they_start`.
