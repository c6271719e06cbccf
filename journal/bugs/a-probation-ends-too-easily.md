# A probation ended too easily

Status: fixed

A reader of the fixes to audits, a model, left this as a lead. It has no script. Both halves showed in simulated time.

**Cause.** A probation's check had a lead of its own: six, or all who may read if they are fewer. So one juror could end a
probation. And any held answer's pass ended it, even one whose case had opened before the trouble. That lead was also
worked out in two places.

**Fix.** The second lead is gone. A check on probation is a held answer's, and only that pass ends the probation, if its case
opened after the last undecided one ended. Whether plain text may complete meanwhile is one pure function,
`on_plain_text`, which both the case and the choice of host ask.

Writing that function showed a third bug. One reader's quick doubt put the old lead out of reach, so the user was told
"undecided" before the other two had passed the answer.

**Tests.** In `tests/gateway/test_undecided.py`: `test_only_as_many_jurors_as_would_release_a_held_answer_end_a_probation`,
`test_the_pass_of_a_case_that_is_older_than_a_probation_does_not_end_it` and
`test_a_probations_check_outlasts_one_readers_quick_doubt`.

**Cost.** While too few may read to release a held answer, a host stays on probation, and each of its answers is checked.
