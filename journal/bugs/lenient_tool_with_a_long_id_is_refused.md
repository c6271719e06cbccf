# A tool that wasn't strict was refused for a long id

Status: fixed

Script: `lenient_tool_with_a_long_id_is_refused`. An independent tester, a model, found it.

**How it showed.** A tool with `enum: [1234567890123456789]` made every request of its agent a 400.

**Cause.** llguidance would round such a constant, and the check for that took no notice of `strict`.

**Fix.** In a tool that isn't strict, that one keyword goes unenforced. The model still reads it.

**Test.** `test_a_long_constant_goes_unenforced_in_a_tool_that_is_not_strict` in `tests/models/llama/test_grammar.py`.

**Cost.** None.
