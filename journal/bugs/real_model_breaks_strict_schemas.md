# Real models broke a strict schema's oneOf and large bounds

Status: fixed

[Masks of the shape alone](../masks.md) have replaced this fix. The page tells of commit `25a1af8b`.

Script: `real_model_breaks_strict_schemas`. An independent tester, a model, found it.

**How it showed.** "Exactly one of email and phone" gave both. A minimum of 1234567890123456789 gave 1234567890123456768.

**Cause.** llguidance was told to treat every `oneOf` as `anyOf`, and it keeps bounds as floats.

**Fix.** In `models/llama/schemas.py`, only a lenient tool's `oneOf` is coerced. A bound over 2^53 is moved inwards by two
steps of a float, and the schema is refused if nothing is left between. The limits of 64-bit integers pass.

**What failed.** Turning coercion off, and no more, refused the tagged unions that Pydantic generates, because llguidance
follows no `$ref` to see that options differ. So options that differ in type, or in a constant field, are recognised here.
Requiring that field beside the `$ref` then broke recursive unions, so it is required in the definition.

**Tests.** `tests/models/llama/test_strict.py` draws schemas, stop strings, thoughts and hand-overs between hosts, and checks
finished answers with the jsonschema library. It ran once with 1,500 seeds for each form of call, and keeps 300. It also
ran into [a call's numbers being read as floats](tool_call_numbers_are_changed.md).

**Cost.** At first a `oneOf` whose options might overlap was refused. Now [the gateway checks the answer](more_disjoint_unions_are_refused.md) in its place.
Values within about 2,000 of a 64-bit limit can't be written.
