# A key pattern that RE2 can't compile failed right answers

Status: fixed

**Script:** `unreadable_key_pattern_fails_right_answers`. Found by an independent tester, a model, who reviewed [the fix for key patterns](one_of_is_unchecked_behind_a_key_pattern.md), with which it came.

**How it showed.** Beside `patternProperties` with `\p{L}{1,64}`, any field of another type gave `invalid_answer`, though the schema had no `oneOf`.

**Cause.** Every member was held to a schema that only may be its own, even where the grammar had already enforced all of it.

**Fix.** Such a doubt fails an answer only if the schema has a `oneOf` or `minProperties`, as a check that breaks off does.

**With one of those, K97.** Passing such an answer [finished wrong ones](one_of_is_unchecked_behind_a_key_pattern.md), and gateways lack the grammar's engine. So a pattern that is too large is now compiled with its counts left open.
A text that doesn't match that can't match the original. One that does, and is no longer than the least count, matches both. `test_a_right_answer_is_finished_beside_a_one_of_and_a_key_pattern_that_cannot_be_read` now passes.

A key that only the count tells apart, such as one of 65 letters, was still in doubt. If that would fail the answer, each class is now cut down to the characters that the text has, which RE2 can write out.

**Values.** A short option beside such a pattern in a `oneOf` was still refused, as a tester's `short_option_beside_a_large_pattern_is_refused` showed. Settling every value served it, but
[refused long lists](five-fixes-to-answers-brought-faults.md). So doubts are now settled only where several options of a `oneOf` may fit, and each class is compiled once. A pattern that begins with `(?i)` is settled too. Both scripts hold.

A pattern that ignores case only in part, which JSON Schema's dialect can't say, stays in doubt. So does a check that spends its budget, as the manual says.

**Tests.** In `tests/gateway/api/test_misfits.py`: the case with `count`, `test_a_key_is_matched_to_a_pattern_that_is_too_large_to_write_out`, `test_a_short_option_is_finished_beside_a_large_pattern` and
`test_only_a_value_that_fits_one_option_is_finished_beside_a_large_pattern`.
