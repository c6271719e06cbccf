# Vercel's AI SDK could not read a whole Anthropic reply

Status: fixed

A tester, which is a model, found it with `ai_sdk_cannot_read_a_whole_anthropic_reply`.

**How it showed.** Its `generateText` rejected every reply of `/v1/messages` that had text.

**Cause.** A text block had `"citations": null`. Anthropic's own client allows that, and this one takes only a list or no field.

**Fix.** The field is left out. The test is `test_a_text_block_has_no_null_citations` in `tests/gateway/api/test_client_details.py`.
