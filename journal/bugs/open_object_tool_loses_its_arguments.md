# A tool with an open schema could only be called with nothing

Status: fixed

Script: `open_object_tool_loses_its_arguments`. An independent tester, a model, found it.

**How it showed.** Under a model's own form of call, a tool with `{"type": "object"}` was always called with `{}`, and
jurors passed that.

**Cause.** An absent `additionalProperties` was taken for false, so the form's rule had no argument to allow.

**Fix.** A schema that lists no properties, and doesn't forbid others, doesn't fit a form that writes arguments one by one.
The request gets the common form. A tool that is sent with no `parameters` at all now travels with none, which means no
arguments, and keeps the own form.

**What was rejected.** Adding `additionalProperties: false` to the gateway's default schema, as the tester proposed: the
stand-in reads that text, so its answers would have changed. And allowing any key in the own form: an unquoted `12345` may
be a string or a number, and with no schema to decide, the gateway would have to guess.

**Test.** `test_a_tool_that_lists_no_arguments_is_offered_only_in_a_form_that_can_pass_any` in
`tests/models/llama/test_grammar.py`.

**Cost.** Many clients write a tool without arguments as `{"type": "object", "properties": {}}`. One such tool now moves its
whole request to the common form, which some models weren't trained on. How much worse they call then is not measured.
