# Among seven, one liar and a crash failed right answers

Status: fixed

Script: `one_liar_and_a_crash_fail_answers_among_seven`. Found by an independent tester, a model, whose part was the life of a query and its audit.

**How it showed.** An answer had four readers: two passed it, one lied and one had just died. Up to 10 of 18 streams ended as `answer_unchecked`, with 100 s left.

**Cause.** A shown answer waited for the ledger to withdraw a dead juror only if no one had spoken against it. So one liar could cancel the wait.

**Fix.** It waits while under half of its readers have spoken against it. What passes it is unchanged.

**Test.** `tests/gateway/test_lost_hosts.py::test_among_seven_a_liar_and_a_dead_juror_only_delay_an_answer`. The script and its control each lose 0 of 18.

**Cost.** A shown answer that stays undecided beside an absent juror fails up to 16 s later.
