# The copy of a tool's root broke or missed some recursive tools

Status: fixed

A tester, which is a model, found it with `recursive_tools_that_the_root_copy_misses`. It was never released.

**How it showed.** After [the fix for nullable tools](nullable_recursive_tool_never_ends.md), a recursive schema of draft 4 with an `id` was refused. References such as `node.json`, or the whole `$id` with an anchor, still left a call no end. A root that was no object raised an `AttributeError`.

**Cause.** The copy kept draft 4's `id`, so pointers inside it were resolved against the copy. And only four spellings of the root were known.

**Fix.** The copy drops `id`. A reference may give the root's address, its last segment or neither, with or without its anchor. The tests are `test_arguments_are_an_object_though_their_references_to_the_root_may_be_null` and `test_a_tools_schema_that_is_no_object_is_refused` in `tests/models/llama/test_grammar.py`.

**Limit.** Other relative spellings, such as `../a/node.json`, are still narrowed with the root.
