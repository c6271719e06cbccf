# A tie excused a host that may have been banned

Status: fixed

An independent tester, a model, left this as a lead. It has no script, and showed in simulated time.

**Cause.** A gateway that has skipped verdicts asks jurors about each host that those may have banned. That check shared
[the rule for ties](one_lying_juror_fails_plain_answers.md) with probation. So among five people, one friendly juror completed such a host's wrong text.

**Fix.** A tie does for a pass only while its host is not in doubt. Our first version missed an answer that had tied before the doubt came, which then waited on.

**Test.** `test_a_tie_completes_no_text_of_a_host_that_skipped_verdicts_may_have_banned`.

**Cost.** One lying reader of two can fail an honest answer there.
