# Tools that may not be called are hidden from the model

Status: open

A tester, a model, whose part was the clients, found it with the script `tools_that_may_not_be_called_are_hidden_from_the_model`.

**How it shows.** With `tool_choice: "none"`, a tool's description of 16 or 800 bytes gives the same count of prompt tokens. So a question about the tools is answered without them.

**Cause.** The gateway narrows a request's tools to those that may be called, and a request has no other place for the rest.

**A fix to try.** Send them all, with a mark on those that the mask allows. A request with tools is held and goes to a circle, so under `none` that needs a rule of its own. We had no time for it.

**Test.** `test_a_tool_that_may_not_be_called_is_still_shown_to_the_model` is expected to fail.
