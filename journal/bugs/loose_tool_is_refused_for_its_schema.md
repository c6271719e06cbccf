# A tool that is not strict is refused if its schema breaks in mid-answer

Status: fixed

[Masks of the shape alone](../masks.md) have replaced this fix. The page tells of commit `25a1af8b`.

Found by an independent tester, a model, with the script `loose_tool_is_refused_for_its_schema`. It is K96.

**How it showed.** A tool with `strict: false` and the pattern `^(\S+\s*){1,300}$` got a 400, though the manual said that only a strict schema is refused. One with 600 optional properties breaks its grammar too.
Before [such a break was named](word_limit_pattern_is_called_an_outage.md), the query ended as an outage.

**Cause.** A loose tool falls back to any object only if its schema fails to compile. llguidance reaches some limits only while it follows an answer.

**Attempt.** The host dropped the grammar at the break and wrote on. With 600 optional properties it reached `max_tokens`, but the juror gave no grade: it loses the grammar too, and passes nothing without one.
A call is held for jurors, so the query would still fail, and an honest host's case would end undecided.

To change grammars in mid-answer, the transcript would have to name the token, which lets a cheat choose where a schema ends.

**Fix.** When hosts refuse a request for its tools, and some are not strict, the gateway starts over with `Request.any_arguments`. The prompt is the same, but hosts and jurors then hold those tools only to an object.

**Cost.** Such an answer is begun twice. If a strict tool beside them was at fault, its 400 comes after three more attempts.

**Lying hosts.** Three of them, who could get a request refused, could then get its loose schemas left unenforced. So the gateway now checks such a call itself, and ends one that surely breaks its schema as `invalid_answer`.
That also refuses an honest misfit, where 0.5.0 refused the request. `test_hosts_that_have_a_loose_schema_waived_get_no_call_shown_that_breaks_it` fails without the check.

**Tests.** `test_a_loose_tool_is_called_though_its_schema_breaks` in `tests/gateway/test_broken_grammars.py`, and `test_only_a_loose_tool_is_called_without_the_schema_that_broke` on a real model.

**What is left.** A stream that has shown text before the call can't start over, and still gets the 400. `test_an_answer_that_has_shown_text_outlives_a_loose_tools_schema` is expected to fail.

**An attempt at that failed.** The gateway had another host continue the answer, with the schema waived. That passed the test on the stand-in. But SmolLM2's next host rejected the 75 tokens that it was given, as it should:
the schema had forced some, and without it they are not the model's. An honest host would have been reported. Hosts and jurors would have to follow one grammar up to a named token and another after it, and the first is the one that breaks.
