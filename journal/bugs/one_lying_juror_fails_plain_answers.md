# One lying juror failed plain answers among five or six people

Status: partly fixed

Script: `one_lying_juror_fails_plain_answers`. Found by an independent tester, a model, who reviewed the changes to audits.
It came with [probation](one_liar_takes_all_queries.md), and 0.3.0 doesn't have it.

**How it showed.** Six people each ran a relay and a host, and one juror failed everything. 8 to 10 of 100 plain answers
were shown whole and right, and then ended in `answer_unchecked`. A silent juror cost one, after 30 s.

**Cause.** Only three jurors may read such a prompt. Two passes and a fail are undecided, which puts the host on
probation. Its answers that were already streaming then needed all three to pass them, and couldn't start over unseen.
The earlier test asked one query at a time, so nothing was ever streaming.

**Fix.** Plain text that waits only because of its host completes once most of its readers have passed it and no other
is awaited. That doesn't end the probation, and held answers are as before. Among six people the script loses 0 of 100.

**Still open.** Among five people two jurors may read, and the liar ties them. A cheat with one friendly juror gives the
same tie. The tester's first proposal, to let answers that began before the probation complete unchecked, would cure
this, but breaks the rule that a host with an undecided case must pass jurors before it completes an answer. Among six,
the liar still fails tool calls: 9 of 50 in the script.

**Test.** `test_one_bad_juror_fails_no_plain_answer_that_is_streaming_when_a_probation_begins`, whose case of five people
is an expected failure.

**Cost.** Colluders who are two of a prompt's three readers can complete plain text of a host on probation, where they
needed all three.
