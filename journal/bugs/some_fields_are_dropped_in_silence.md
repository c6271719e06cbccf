# Two fields were dropped in silence

Status: fixed

Found by an independent tester, a model, with the script `some_fields_are_dropped_in_silence`. 0.5.0 has it.

**How it showed.** A tool's `input_schema` was ignored beside `parameters`. A final assistant message with `prefix: false` was continued.

**Cause.** One name was read as the other's default, and `prefix` was listed as harmless at any value.

**Fix.** Each is refused by name, but an empty schema is still dropped. The script holds.

**Test.** Two cases of `test_a_bad_field_is_refused_by_name`, which failed before.
