# Repeated keys passed behind a reference

Status: fixed

**Script:** `repeated_keys_pass_behind_a_reference`. Found by an independent tester, a model, who reviewed [the gateway's check of schemas](more_disjoint_unions_are_refused.md), with which it came.

**How it showed.** A field before the map referred to `Page%3CUser%3E`. The check broke off there, and the answer was finished though it broke `minProperties`.

**Cause.** A check that broke off failed the answer only for `oneOf`, one of the two things that grammars can't see.

**Fix.** It does so for both, and [such references are read](right_answer_fails_beside_a_one_of.md).

**Test.** The cases with `NAMED` in `tests/gateway/api/test_misfits.py`.
