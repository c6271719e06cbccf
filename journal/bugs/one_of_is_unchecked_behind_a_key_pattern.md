# A `oneOf` went unchecked behind a key's pattern

Status: fixed

**Script:** `one_of_is_unchecked_behind_a_key_pattern`. Found by an independent tester, a model, who reviewed [the second version of the gateway's check](right_answer_fails_beside_a_one_of.md).

**How it showed.** Under `patternProperties` with a count of 1,024, a value that fitted two options was shown as finished.

**Cause.** Where RE2 couldn't say whether a key matched, its value was not looked at.

**Fix.** It is, and a value that breaks a schema which may be its own fails the answer. A count over RE2's 1,000 is left open, which is exact for shorter texts, so that doubt is now rare.

**Test.** The cases with `patternProperties` in `tests/gateway/api/test_misfits.py`.
