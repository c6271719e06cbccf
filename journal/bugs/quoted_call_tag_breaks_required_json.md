# Required JSON that quotes a call's tag came back as a call

Status: fixed

Found by an independent tester, a model, with the script `quoted_call_tag_breaks_required_json`. 0.3.0 has it too.

**How it showed.** A request had `tools` and a `response_format`, on a model with Devstral's form of call. The answer `{"quote": "The log says [TOOL_CALLS]wipe[ARGS]{} at noon."}`
came back as a call of `wipe`, passed by jurors, with content that was no JSON. A shorter quote gave `invalid_answer`.

**Cause.** The grammar allows a call only in place of the JSON, so hosts and jurors took the tag for part of a string. The gateway's `Translator` and `ToolCallParser` took an opening anywhere for a call.

**Fix.** `RequiredJson` decides for both, once, at the start of the answer after any thought. If no opening stands there, all the rest is text. Hosts and jurors are unchanged.
One `Display` lasts through every host of an answer, so a continuation doesn't decide anew. A cheat's call after other text is no call, and gives `invalid_answer`.

**Test.** In `tests/models/test_call_forms.py`, `test_required_json_that_quotes_a_call_is_unchanged_and_calls_nothing` and the three after it, for each form and each cut of the text.

**Cost.** None. JSON that quotes `<tool_call>` still waits for jurors, as any tag does.
