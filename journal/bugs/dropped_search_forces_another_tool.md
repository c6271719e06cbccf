# A dropped web search forced a call of another tool

Status: fixed

Found by an independent tester, a model, with the script `dropped_search_forces_another_tool`. 0.5.0 has it.

**How it showed.** With the tools `web_search` and `delete_notes`, and a call required, a question about the weather deleted notes.

**Cause.** The search was dropped, and the demand for a call stayed.

**Two attempts failed.** We refused such a request, but 0.5.0 promises to accept it, and one of its tests sends one. We then dropped the demand with the search.
But agents send a search beside one `final_result` tool, with a call required, and [those then got prose](five-fixes-to-answers-brought-faults.md). Nothing in a request tells the two apart.

**Fix.** The first attempt, once we no longer promised to accept all that an earlier release did. Such a request is refused by name, also that of an agent with a `final_result` tool.
So is one whose only tool is a search, since the model would make its results up. Beside other tools and with no call required, which is how coding agents declare it, a search is still dropped.

**Test.** `test_a_search_is_dropped_beside_other_tools_and_refused_if_the_request_rests_on_it`
