# A stop string cut required JSON or a call, and the half was shown as finished

Status: fixed

Script: `stop_string_cuts_required_json_and_calls`. An independent tester, a model, found it.

**How it showed.** With `stop: ["Observation"]` and a schema with a field of that name, the reply was `{"text":"belhum","`
with `finish_reason: stop`. A required call gave an empty reply.

**Cause.** Stop strings were matched on the raw text, and the gateway excused any answer that one had ended from its check
for JSON or a call.

**Fix.** Only prose is searched. With a schema or a required call there is none. With optional tools, the search pauses from
a call's opening to its end, and a call in a model's own form runs to the answer's end. Hosts, jurors and gateways had two
searches, which had to agree. They now run one, `Renderer` in `models/text.py`. The gateway excuses only a token limit.

Returning `invalid_answer` alone would have kept the promise. But agents send their stop words with every request, so the
same request would fail again and again.

The stand-in's whole answer would differ from its released, cut one. So it refuses, naming `stop`, exactly when a stop string
lies in the JSON or call that it would write.

**Tests.** `tests/models/test_stops.py`, and `test_an_answer_that_stops_before_it_is_whole_is_a_failure`. An older test had
demanded the bug: that a required call cut by a stop string be a success.

**Cost.** A stop string such as `</tool_call>` no longer ends an answer with tools. One that could begin a tag, such as `<`,
takes effect a token later, with the same text.
