# A required call ended the answer, though more were allowed

Status: fixed

Found by an independent tester, a model, with the script `required_tool_choice_drops_parallel_calls`.

**How it showed.** Asked for the weather in two towns, Granite made both calls with `tool_choice: "auto"`, and one with `"required"`.

**Cause.** The grammar allowed only the end token after a required call, or after a call beside a `response_format`.

**Fix.** More calls may follow, unless the request asks for one.

That alone made SmolLM2 call again in 23 of 30 answers: it wanted to write prose, and another call was likelier than the end.
So wherever a structured answer may end, the end token now gains the chances of all forbidden tokens. The answer may also end inside an opening tag, which the gateway drops with the new lines before it.
Then 1 of the 30 had a second call, at temperature 0.7.

**Cost.** A model may spend a token or two before it ends. Jurors grade by the same rule, under [new rules](../formats-of-0-6.md).

**Tests.** `test_a_required_call_may_be_followed_by_more_and_by_nothing_else`, `test_a_model_that_would_go_on_to_prose_is_not_made_to_call_again` and `test_what_stands_between_required_calls_is_no_text`. The script and its control hold.
