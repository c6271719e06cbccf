# A nullable, recursive tool could not be called

Status: fixed

A tester, which is a model, found it with `nullable_recursive_tool_never_ends`. It was never released.

**How it showed.** A required tool had the type `["object", "null"]` and a required field of `{"$ref": "#"}`. Its call nested until `max_tokens`, 4 times of 4.

**Cause.** Arguments must be an object, so a host narrows the root's type. References to the root were narrowed with it, and left the recursion no end.

**Fix.** They now point at a copy of the root as it was, whether they name it by `#`, its anchor or its `$id`. The test is
`test_arguments_are_an_object_though_their_references_to_the_root_may_be_null` in `tests/models/llama/test_grammar.py`.

**Limit.** A schema with a further `$id` inside it is left as it was, since `#` may mean another schema there.
