# An answer that began with the thought's tag came back empty

Status: fixed

Script: `answer_that_begins_with_think_is_emptied`. An independent tester, a model, found it.

**How it showed.** Asked to repeat "`<think>` is the tag that opens a thought", with thinking off, SmolLM2 gave an empty,
finished reply. Its words were filed as reasoning.

**Cause.** The gateway expected a thought in every answer, and accepted one that never closed.

**Fix.** `Request.may_think` is false with thinking off and in a continued message. Then the tag is text to the gateway, the
translator of calls, stop strings and the grammar alike. If the request says nothing, the gateway can't know whether the model
thinks, since the ledger doesn't record that. There an unclosed thought is `invalid_answer`.

**Tests.** `test_a_thought_s_tag_is_text_where_the_model_was_not_to_think` and
`test_with_thinking_off_a_call_after_the_tag_must_fit`.

**Cost.** A model that thinks although it was told not to has its thought shown as text.
