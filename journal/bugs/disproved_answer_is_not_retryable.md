# A disproved answer said to ask again, and forbade it

Status: fixed

Script: `disproved_answer_is_not_retryable`. Found by an independent tester, a model, whose part was suspected wrong answers and leaks.

**How it showed.** A 503 `answer_disproved` came with "Ask again" and `x-should-retry: false`.

**Cause.** That failure had no time for a retry, which is what sets the headers.

**Fix.** It has one, and so has the failure for a banned host.

**Test.** `test_every_failure_that_says_to_ask_again_may_be_retried` walks all failures.

**Cost.** The official clients now retry twice, so more hosts may read such a prompt.
