# One lying juror drew in every query

Status: fixed

Script: `one_liar_takes_all_queries`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** Among five people who each run a relay and a host, a juror that failed everything had the other four
hosts shunned, and read every prompt.

**Cause.** Two of a host's four jurors carry the query, so two may hear it. One fail against one pass counted as an
accusation, and two findings can't unseat the liar.

**Fix.** Only a case that ends as failed shuns its host. A tie puts it on [probation](../every-case-ends.md). The tester
proposed to treat it as merely unchecked, which would free a cheat with one friendly juror. Probation alone had a flaw
too: the liar ties half of the checks that follow, and each would have failed an answer that was already shown. So a
host that a juror has spoken against has its text kept back, and the query starts over unseen.

**Test.** `test_one_lying_juror_among_five_people_draws_in_few_queries_and_costs_no_answer`. In the script the liar
answers 31 of 100, where its share is 20, and all four honest hosts are used.

**Cost.** Those answers don't stream. With two readers the liar still can't be unseated, and it gains a share of the
queries that start over. Answers that were already streaming [could still fail](one_lying_juror_fails_plain_answers.md).
