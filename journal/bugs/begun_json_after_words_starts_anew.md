# JSON begun after some words was neither continued nor refused

Status: fixed

**Script:** `begun_json_after_words_starts_anew`. Found by a tester of this release's fixes, a model.

**How it showed.** Under a schema, a final assistant message that ended in open JSON after words, or inside a number, got a
new object in reply.

**Cause.** [The first fix](prefill_is_not_continued_under_a_schema.md) looked only at the start, and relied on the wording of
a parser's error.

**Fix.** The brackets are counted from wherever an object or array begins.

**Test.**
`tests/models/test_strict.py::test_begun_json_is_refused_where_it_would_not_be_continued_and_a_finished_turn_is_answered`.

The same reader saw that a carriage return or a space after `</think>` let a stop string of a line feed [empty the
answer](stop_string_in_a_thought_empties_the_answer.md) after all. Blank lines there now count as the thought's
(`tests/models/test_stops.py`).
