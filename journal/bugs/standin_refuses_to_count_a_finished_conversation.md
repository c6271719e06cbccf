# The stand-in refused to count a finished conversation

Status: fixed

A tester, which is a model, found it with `standin_refuses_to_count_a_finished_conversation`. It was never released.

**How it showed.** `count_tokens` gave a 400 for messages that end in the assistant's reply.

**Cause.** The stand-in [can't continue such a message](the-stand-in-opens-a-new-turn.md), and a count was read as a request for an answer.

**Fix.** A count skips that refusal. The test is the last in `tests/gateway/api/test_client_details.py`.
