# Anthropic's tool loop was refused at its first request

Status: fixed

Script: `anthropic_tool_runner_is_refused`. Found by an independent tester, a model, whose part was clients and APIs.

**How it showed.** `tool_runner` with its defaults got a 400 for `thread`, a field that the user never wrote.

**Cause.** The client asks the server to hold the conversation, and falls back only on a refusal with one code in `error.details`. Our
client tests had no tool loop.

**Fix.** `thread` is refused with that code. Dropping the field would have been worse than the bug: later turns would bring only their
new messages.

**Test.** `test_anthropic_s_tool_loop_goes_on_without_a_thread`, and `make test-clients` runs the loop on a real network, whole and streamed.

**Cost.** One refused request for each loop.
