# Hanging up sent later prompts to six jurors

Status: fixed

Script: `hanging_up_sends_later_prompts_to_six_jurors`. Found by an independent tester, a model, who reviewed the changes
to audits. It came with [probation](../every-case-ends.md).

**How it showed.** A client hung up on 12 held answers while jurors had them. The next 40 plain prompts had over 40
hearings, where about one is due.

**Cause.** A check that no one waits for is closed. That counted as undecided, and put an honest host on probation.

**Fix.** A check that is closed because its query has left brings no probation, unless it was overdue or a juror had
spoken against the answer. The answer still has its draw in the lottery. The script now counts one hearing.

**Test.** `test_hanging_up_on_a_check_brings_a_probation_only_if_it_was_overdue`.

**Cost.** A host that is hard to grade escapes probation if its user leaves within two waits for a juror, 8 s or more.
That answer is never completed.
