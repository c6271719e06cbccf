# A key pattern that RE2 can't compile failed right answers

Status: partly fixed

**Script:** `unreadable_key_pattern_fails_right_answers`. Found by an independent tester, a model, who reviewed [the fix for key patterns](one_of_is_unchecked_behind_a_key_pattern.md), with which it came.

**How it showed.** Beside `patternProperties` with `\p{L}{1,64}`, any field of another type gave `invalid_answer`, though the schema had no `oneOf`.

**Cause.** Every member was held to a schema that only may be its own, even where the grammar had already enforced all of it.

**Fix.** Such a doubt fails an answer only if the schema has a `oneOf` or `minProperties`, as a check that breaks off does.

**With one of those, K97.** Passing such an answer [finished wrong ones](one_of_is_unchecked_behind_a_key_pattern.md), and gateways lack the grammar's engine. So a pattern that is too large is now compiled with its counts left open.
A text that doesn't match that can't match the original. One that does, and is no longer than the least count, matches both. `test_a_right_answer_is_finished_beside_a_one_of_and_a_key_pattern_that_cannot_be_read` now passes.

A key that only the count tells apart, such as one of 65 letters, was still in doubt. If that would fail the answer, each class is now cut down to the characters that the text has, which RE2 can write out. A pattern that ignores case stays in doubt.

**What is left.** A value's doubt is not settled, so a short option beside such a pattern in a `oneOf` is refused, as a tester's `short_option_beside_a_large_pattern_is_refused` shows. Settling every value served it, but
[refused long lists](five-fixes-to-answers-brought-faults.md). Settling only within a doubtful `oneOf` is left to try. `test_a_short_option_is_finished_beside_a_large_pattern` is expected to fail.

**Tests.** The case with `count` in `tests/gateway/api/test_misfits.py`, and `test_a_key_is_matched_to_a_pattern_that_is_too_large_to_write_out`.
