# Bundled schemas and caseless patterns always failed

Status: fixed

**Script:** `bundled_and_caseless_schemas_always_fail`. Found by an independent tester, a model, who reviewed [the second version of the gateway's check](right_answer_fails_beside_a_one_of.md).

**How it showed.** Right answers ended in `invalid_answer` for a schema with an `$id` and definitions of its own, a reference relative to an `$id`, draft 7's anchors, and options that differ by a `(?i)` pattern.

**Cause.** References were read as if a schema were one document. Caseless patterns had just been made unknown, to bound their cost.

**Fix.** Each reference is resolved against the `$id` of the document that it stands in. A caseless pattern is compiled, and charged for each range.

**Test.** The cases with `BUNDLE` and `(?i)` in `tests/gateway/api/test_misfits.py`.
