# Codex CLI could not hear the keep-alive

Status: fixed

Script: `codex_cannot_hear_the_keep_alive`. Found by an independent tester, a model, whose part was clients and APIs.

**How it showed.** Codex CLI abandoned a turn after 300 s without text, while jurors checked it.

**Cause.** Silences were filled with comments, and it counts only events.

**Fix.** Each form adds an empty event of its own to the comment. Messages have `ping`. Responses repeat `response.in_progress`, but only
until their first item: OpenAI's Node client replaces all that it has gathered with that event's response, so the next delta would find no
item. From then on they send an empty text delta.

**Test.** `test_a_silent_response_gets_events_that_add_nothing` and `test_a_silent_message_gets_ping_events`. Codex itself was not run again.

**Left as it was.** The tester saw Codex report a stream's `error` event as a network error. A `response.failed` might reach it, but a failure
is promised to be that one event.

**Cost.** None.
