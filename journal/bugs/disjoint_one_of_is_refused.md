# A `oneOf` whose options can't overlap was refused

Status: fixed

**Script:** `disjoint_one_of_is_refused`. Found by a tester of this release's fixes, a model.

**How it showed.** A real model refused closed objects by reference, and an untyped enum or null. 0.3.0 had answered both
rightly.

**Cause.** [The fix for strict schemas](real_model_breaks_strict_schemas.md) told options apart only by a type or a tag.

**Fix.** Options are also apart if their constants differ, or if one forbids a field that the other requires. Up to 16 are
compared, in pairs.

**Test.** One in `tests/models/llama/test_grammar.py`, of pairs that can and can't overlap.

**Later.** The next tester found [more such unions](more_disjoint_unions_are_refused.md), and these comparisons were deleted. The test is now
`test_a_one_of_is_not_refused`.
