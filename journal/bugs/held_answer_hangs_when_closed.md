# A held answer hung in a closed network

Status: fixed

Script: `held_answer_hangs_when_closed`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** Twelve held answers ended in a closed network, and waited for their deadlines, which can be half an
hour.

**Cause.** A case stands still while its jury is out of session, and a query in `checking` had no timer of its own.

**Fix.** The query looks for an outage each second, and gives it the same 10 s as any answer that is under way. We first
meant the case to tell its waiter. But then the refusal would be `answer_unchecked`, and not the true cause, and [a
halt](held_answer_hangs_in_a_halt.md) would have needed a second rule. The case itself goes on, so a cheat is still
judged when the jurors return.

**Test.** `test_a_held_answer_that_ends_in_a_closed_network_is_refused_within_the_grace`. The script has 0 of 12
hanging.

**Cost.** A held answer no longer outlives an outage of over 10 s, as it could by waiting. It is refused, retryably.
