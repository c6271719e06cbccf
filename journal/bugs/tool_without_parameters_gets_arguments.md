# A tool without parameters was called with invented arguments

Status: fixed

Script: `tool_without_parameters_gets_arguments`. An independent tester, a model, found it.

**How it showed.** A strict `list_files` with no `parameters` was called with a file name.

**Cause.** The gateway filled in a schema that listed no arguments, and forbade none.

**Fix.** Such a tool travels with no schema, which real hosts take to allow no arguments. The stand-in puts the old text into
its prompt, so its answers are unchanged. It is the other half of
[the tool that lost its arguments](open_object_tool_loses_its_arguments.md).

**Test.** `test_a_tool_without_parameters_takes_no_arguments_and_keeps_the_own_form` in `tests/models/llama/test_grammar.py`.

**Cost.** None.
