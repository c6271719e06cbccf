# Past calls lost their digits

Status: fixed

A tester, which is a model, found it with `past_calls_lose_their_digits`. It is what was left of [an earlier bug](tool_call_numbers_are_changed.md).

**How it showed.** In a call that was sent back as history, `1.000000000000000001` reached the model as `1.0`.

**Cause.** Arguments were read as floats: by the gateway, and again where a template lays a call out. We had left that, because the stand-in's released answers depend on the rounded text.

**Fix.** One reader keeps a number's text unless a float says exactly the same, for new calls, past ones and templates. The stand-in does the rounding itself, so its answers are unchanged. Numbers in schemas are still floats, as in the grammar.

**Tests.** `tests/gateway/api/test_client_details.py`, and `test_a_template_shows_all_the_digits_of_a_past_call` in `tests/models/llama/test_templates.py`.
