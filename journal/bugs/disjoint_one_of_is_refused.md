# A `oneOf` whose options can't overlap was refused

Status: fixed

**Script:** `disjoint_one_of_is_refused`. Found by a tester of this release's fixes, a model.

**How it showed.** A real model refused closed objects by reference, and an untyped enum or null. 0.3.0 had answered both
rightly.

**Cause.** [The fix for strict schemas](real_model_breaks_strict_schemas.md) told options apart only by a type or a tag.

**Fix.** Options are also apart if their constants differ, or if one forbids a field that the other requires. Up to 16 are
compared, in pairs.

**Test.** `tests/models/llama/test_grammar.py::test_one_of_by_reference_is_refused_only_if_its_options_can_overlap`.
