# One call was asked for, and two were written

Status: fixed

Script: `one_call_is_asked_for_and_two_are_written`. An independent tester, a model, found it.

**How it showed.** A named `tool_choice` returned `pay(Bob)` and `pay(Eve)`. With `parallel_tool_calls: false`, the host ran
into the token limit in a second call, and the whole first one came with `length`.

**Cause.** The limit never left the gateway, which only threw later calls away.

**Fix.** A request has `one_call`, and the grammar then ends the answer with its first call. A named function sets it in
OpenAI's two APIs. In Anthropic's, only `disable_parallel_tool_use` does, as its client's documentation says.

**Test.** `test_an_answer_ends_with_the_one_call_that_was_asked_for` in `tests/models/llama/test_grammar.py`.

**Cost.** A field on the wire. No text can follow the one call.

**Half of it returned in work on 0.7.0.** A text argument may now hold any tag, so no mask can end the answer after it.
The model ran on into a second call, and the first came with `length` again. The gateway now calls such an answer whole
once a second call has begun, since it leaves that out anyway. The host still spends tokens on it. The test is
`test_an_answer_is_whole_if_only_a_call_that_was_not_wanted_is_cut_off`.
