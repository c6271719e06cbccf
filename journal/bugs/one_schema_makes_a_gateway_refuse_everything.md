# One schema made a gateway refuse everything

Status: fixed

Script: `one_schema_makes_a_gateway_refuse_everything`. Found by an independent tester, a model, whose part was real
models.

**How it showed.** A schema that referred to itself broke in mid-answer. Each such request took one host out of use, and
after six the gateway refused all queries as `no_jury` for 26 minutes.

**Cause.** A broken-off part is always audited, and every juror met the same error and declined. Declines decide
nothing, a case had no timer, and an overdue case barred its host.

**Fix.** [Every case ends](../every-case-ends.md), and its host goes on probation. The script now has 0 of 8 plain
queries refused.

**Test.** `test_a_case_that_no_juror_can_grade_ends_and_its_host_is_used_again`, and for the cheat that this could have
freed, `test_a_host_whose_case_was_undecided_completes_no_answer_until_jurors_pass_one`.

**Cost.** The host's next answer waits for jurors. Until the case ends, that one gateway still avoids the host, for
about 25 s with a short prompt. We kept that, because a decline looks the same whether the juror is full or can't grade,
and the bar is what stops a gateway from adding to full jurors' work.
