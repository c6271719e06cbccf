# In Ollama's API, tool results went to the wrong calls

Status: fixed

Found by an independent tester, a model, with the script `ollama_tool_results_are_swapped`.

**How it showed.** With a message between two calls and their results, the model read each result as the other call's.

**Cause.** Whether results name their calls by id, by name or not at all was read from the one message that followed the calls.

**Fix.** `gateway/api/ties.py` decides that from all the calls of a round and all their results. If only some results name their call, they go by order, and one that contradicts its place is refused.

**Tests.** `test_results_find_their_calls_past_other_messages` and `test_a_result_that_contradicts_its_place_is_refused`, which fail on 0.5.0. The script and its control hold.
