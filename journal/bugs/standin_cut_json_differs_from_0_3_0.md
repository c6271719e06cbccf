# The stand-in's cut JSON differed from 0.3.0's

Status: fixed

Found by an independent tester, a model, with the script `standin_cut_json_differs_from_0_3_0`. It came with [another fix](quoted_call_tag_breaks_required_json.md), and was never released.

**How it showed.** A request had tools and a schema whose JSON quotes `<tool_call>`, and `max_tokens` cut the answer. 0.3.0 left out the text from the tag on, and the new code kept it.

**Cause.** 0.3.0 took the quote for half a call. That was wrong, but the stand-in must give a request and seed the same answer in every release.

**Fix.** The stand-in refuses such a request, naming `max_tokens`, as it refuses others that it once answered wrongly. Of 3,000 random requests that quote tags, it refused 162, each of which 0.3.0 had answered wrongly. The rest got 0.3.0's answers.

**Test.** `tests/models/test_standin.py::test_cut_json_that_0_3_0_took_for_half_a_call_is_refused`.

**Cost.** That refusal. Real models keep the whole text.

**Wrong guess.** `routing/prompt.py` still takes a quoted tag for a call. It only makes a digest, in the same way of an answer and of its copy in the next turn, so the two still match.

A later tester, a model, found that JSON which is cut just after `<t`, as in `<table>`, is refused too (`standin_refuses_cut_html_for_a_call_tag`). 0.3.0 dropped those two characters, so the refusal stays. Its message no longer claims that there is a tag.
