# A tool that is not strict is refused if its schema breaks in mid-answer

Status: open

Found by an independent tester, a model, with the script `loose_tool_is_refused_for_its_schema`.

**How it showed.** A tool with `strict: false` and the pattern `^(\S+\s*){1,300}$` got a 400, though the manual said that only a strict schema is refused. One with 600 optional properties breaks its grammar too.
Before [such a break was named](word_limit_pattern_is_called_an_outage.md), the query ended as an outage.

**Cause.** A loose tool falls back to any object only if its schema fails to compile. llguidance reaches some limits only while it follows an answer.

**Attempt.** The host dropped the grammar at the break and wrote on. With 600 optional properties it reached `max_tokens`, but the juror gave no grade: it loses the grammar too, and passes nothing without one.
A call is held for jurors, so the query would still fail, and an honest host's case would end undecided.

**What a fix needs.** Hosts and jurors must change grammars at the same token. A break may come from running out of time, which differs between machines, so the transcript would have to name that token. That is a new format, and lets a cheat choose where a schema ends.

**Test.** `tests/models/llama/test_broken_grammars.py::test_a_loose_tool_is_called_though_its_schema_breaks`, expected to fail.
