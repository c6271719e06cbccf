# A thought that named the call tag lost the answer

Status: fixed

Script: `thought_that_names_the_call_tag_loses_the_answer`. An independent tester, a model, found it.

**How it showed.** A model thought "No need for `<tool_call>` tags here". The grammar forced a call there and then ended the
answer, so the thought never closed. The client got an empty reply, finished and passed.

**Cause.** Three parts each ignored thoughts: the grammar for free text, the translator of own forms, and the gateway's check
of a finished answer.

**Fix.** The grammar has two branches: a whole thought and then text, or text that doesn't begin as a thought. A plain
optional `thought?` can't do that, because llguidance's lexer runs the free text beside it, whose call rule would still fire.
So the second branch subtracts the first, with `& ~`. This holds even where the template has no thoughts, because gateways
don't know that. The translator passes a thought on untouched, and an unclosed thought is `invalid_answer`.

This also ends the overrun of `budget_tokens` inside a grammar (part of K37). The budget waited for the grammar to allow
`</think>`, which a call that was begun in the thought never did.

**Tests.** `test_an_opening_in_a_thought_forces_no_call_and_the_thought_must_close` and
`test_a_budget_closes_a_thought_that_has_begun_a_call` in `tests/models/llama/test_grammar.py`, and
`test_an_opening_in_a_thought_begins_no_call`.

**Cost.** A model that writes its real call inside a thought must close the thought and write it again.
