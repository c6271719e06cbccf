# A chat of one assistant's message was read raw

Status: fixed

Found by an independent tester, a model, with the script `a_lone_assistant_message_is_read_raw`.

**How it showed.** In all three chat APIs, such a chat got no template, and control tokens in its text took effect.

**Cause.** A raw completion was inferred from the messages' shape.

**Fix.** `Request.raw` is a field, which only `/v1/completions` and Ollama's `raw` set. The stand-in has no control tokens, and still goes by the shape, so its answers stay frozen.
Putting an empty user's turn first would have changed those.

**Tests.** `test_a_chat_of_one_assistants_message_is_not_raw` and `test_a_chat_of_one_assistants_message_can_write_no_markup`, which fail on 0.5.0. The script and its control hold.
