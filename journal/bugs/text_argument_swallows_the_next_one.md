# A text argument swallowed the next one

Status: fixed

Script: `text_argument_swallows_the_next_one`. Found in 0.7.0 by an independent tester, a model. 0.6.0 has it too.

**How it showed.** In Qwen3-Coder's form, a closing tag with no line of its own made one argument of two. On a scripted model.

**Cause.** The form has no escapes, so the gateway guessed where a text ends.

**Fix.** Forms without escapes are no longer offered or read. See [the one rule](../what-the-model-meant.md).

**Cost.** Such models use the common form, on which they weren't trained. None could be had to measure that.

**Test.** `test_a_call_in_a_form_without_escapes_is_never_read`, and `tests/models/llama/test_meant.py`
