# A duration with a fraction became another

Status: fixed

Script: `fraction_of_a_duration_changes_its_value`. Found by an independent tester, a model. 0.5.0 has it.

**How it showed.** Under pydantic's schema for a `timedelta`, SmolLM2 copied `PT1.5S` as `PT15S`, and Granite gave `PT1S`. Jurors passed both.

**Cause.** llguidance follows RFC 3339, whose durations have no sign or fraction, and skip no unit. That is JSON Schema's letter, but pydantic and Zod use the format for ISO 8601's, which has no other.

**Fix.** Hosts put ISO 8601's pattern in its place.

**Cost.** A client that validates by RFC 3339 now refuses such an answer, where it took a wrong one.

**Test.** `test_a_duration_may_have_a_sign_or_a_fraction_and_skip_a_unit` failed before. The script holds.
