# A batch crawled after a short pause of its hosts

Status: fixed

An independent tester, a model, found it with the script `batch_crawls_after_a_two_second_pause`. 0.5.0 has it too.

**How it showed.** After all hosts stood still for 2 s, a batch of 800 completed two to four queries a second. At half time over 300 got a 429.

**Cause.** A query that relays had refused for want of room held its queue until the budget for retries could pay for it. The new queries behind it, which would have refilled that budget, never went.

**Fix.** It holds the queue for 1 s after the refusal, and then stands aside like any other unpaid query. After half of its remaining time it holds the queue again, and so is refused with its true cause.
The tester proposed to stand aside once any host has been heard. But in an overload some always are, so that would lift the brake altogether.

**Result.** All 800 complete within 10.6 to 13.7 s, in three runs of three.

**Cost.** Relays that stay full may be sent more first attempts, each of which holds the queue for another second. That was not measured.

**Test.** `tests/gateway/test_unpaid_retries.py` fails without the fix.

[A longer pause](batch_still_crawls_after_a_pause.md) needed a second fix.
