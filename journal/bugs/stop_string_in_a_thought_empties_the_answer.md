# A stop string in a thought gave an empty, finished answer

Status: fixed

Script: `stop_string_in_a_thought_empties_the_answer`. An independent tester, a model, found it.

**How it showed.** A model thought "I need no Observation for this", the request had that stop word, and the reply was
`content: ""` with `finish_reason: stop`.

**Cause.** Stop strings were matched before thoughts were split off.

**Fix.** [Only prose is searched](stop_string_cuts_required_json_and_calls.md). Beginning the search at `</think>` would not
have been enough: models follow the tag with blank lines, so `stop: ["\n"]` would still have emptied the answer. The tags and
the blanks around them count as the thought. An answer that ends inside its thought, short of its token limit, is now
`invalid_answer`.

**Test.** `tests/models/test_stops.py`. Its property test checks that the ending doesn't depend on how tokens are grouped,
since a host sees one at a time and a juror all at once.

**Cost.** A thought can't be ended with `stop: ["</think>"]`, except in `/v1/completions`.
