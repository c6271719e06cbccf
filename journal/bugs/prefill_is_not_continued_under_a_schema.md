# Under a schema, begun JSON was neither continued nor refused

Status: fixed

Script: `prefill_is_not_continued_under_a_schema`. An independent tester, a model, found it.

**How it showed.** The last message was the assistant's `{"town": "Ber`. The answer began anew, so that the two read
`{"town": "Ber{"town": "Oslo"}`.

**Cause.** A schema or a required call turned continuing off, and nothing told the client.

**Fix.** If that message ends inside JSON or a call, or just before JSON, the request is refused by name.

Refusing every final assistant message would have been a new bug. Agent frameworks end a conversation with a finished turn,
and then ask for its result under a schema, or for a call. That still gets a turn of its own.

Leading the grammar through the begun text would be better than refusing. It was left, because the grammar allows one style
of spacing, so a client's own `{"a":` would be refused after all.

**Test.** `test_begun_json_is_refused_where_it_would_not_be_continued_and_a_finished_turn_is_answered` in
`tests/models/test_strict.py`.

**Cost.** To go on after `length`, a client must leave the schema out.
