# A batch still crawls after a longer pause of its hosts

Status: open

Found by an independent tester, a model, with the script `batch_still_crawls_after_a_pause`. 0.5.0 refuses more.

**How it shows.** All hosts pause for 3 to 6 s during a batch of 800. Its tail then moves at 2 to 4 queries a second, and 128 to 223 get a 429. The cores were crowded.

**Cause.** [The first fix](batch_crawls_after_a_two_second_pause.md) lets new queries pass. Once only retries are left, the budget pays for about two a second, however well they go.

**Why it stays.** No second fix has been built. The tester proposes to refund a retry that succeeds. The test shows only the budget.

**Test.** `test_retries_that_all_succeed_are_paid_before_half_of_a_40_s_deadline` is expected to fail.
