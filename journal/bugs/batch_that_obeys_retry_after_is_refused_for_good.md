# A batch whose workers obey `Retry-After` was refused for good

Status: fixed

Script: `batch_that_obeys_retry_after_is_refused_for_good`. Found by an independent tester, a model, who was asked to break the gateway's latest fixes.

**How it showed.** Eighty workers used the official client. After eight extra requests, a third of their queries were refused for as long as they ran.
[The first fix](steady_batch_is_refused_for_good.md) had cured only workers that don't sleep, or are few.

**Cause.** An overloaded queue that is steady stops refusing, to see whether it grows. The sleeping workers then returned, which looked like growth.
A model of the queue showed a second cause. A large batch is refused eight or more at a time, and the moment before it replaced them looked like the overload's end, so it never counted as steady.

**Fix.** Once a client has sent a refused request again, its refused requests count towards its queue's length until they return or are 2 s overdue. They are known by a hash of their messages, in memory.
A queue has shrunk only if it stays shorter for half a second.

| In the model: 10 answers a second, four seeds | Before | Counting sleepers | And both rules below |
|---|---|---|---|
| Runs still refused 240 s after the bump, of 40 whose workers sleep | 38 | 0 | 0 |
| Of 16 whose workers don't, and started one by one | 16 | 11 | 1 |
| Longest queue in a true overload of twice the capacity, with retries | 330 | 770 | 328 |

**What failed.** Counting sleepers alone. In a true overload many have used up their retries, and their lapsing hid the queue's growth. So a lapse lowers the length that growth is measured from, which is the first
of the two rules. The half second is the other. We did not count every refused query, returning or not, since each try would then add 10 s of any true overload's excess to its queue.

**Not covered.** Workers that sleep and then go on to another request are not recognised. The one run left in the table had 200 workers that retry at once, and we did not trace it.

**Test.** `tests/gateway/test_batches.py::test_a_large_batch_job_recovers_whether_or_not_its_workers_sleep`.

**Since then,** [one kind of trial](../shedding-in-rounds.md) has replaced this fix's own rules. Its test stays.
