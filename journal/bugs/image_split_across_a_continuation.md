# An image that began in the text to be continued was not held

Status: fixed

**Script:** `image_split_across_a_continuation`. Found by an independent tester, a model, whose part was privacy and guards.

**How it showed.** The request's text ended in `!`, and a cheat went on with `[chart](URL)`.

**Cause.** Each answer's hold-back began empty.

**Fix.** The hold-back now [lets only plain Markdown through](../only-plain-markdown.md). It is fed the continued text first.
If that text has a trigger, all of the answer waits, since an open tag or fence there makes anything after it active.

**Test.** `test_active_text_is_held_wherever_the_answer_takes_over_from_the_request` and
`test_a_gateway_has_jurors_pass_an_answer_that_finishes_the_requests_markup` in `tests/gateway/test_holdback.py`.
