# A dropped web search forced a call of another tool

Status: open

Found by an independent tester, a model, with the script `dropped_search_forces_another_tool`. 0.5.0 has it.

**How it showed.** With the tools `web_search` and `delete_notes`, and a call required, a question about the weather deleted notes.

**Cause.** The search was dropped, and the demand for a call stayed.

**Two attempts failed.** We refused such a request, but 0.5.0 promises to accept it, and one of its tests sends one. We then dropped the demand with the search.
But agents send a search beside one `final_result` tool, with a call required, and [those then got prose](five-fixes-to-answers-brought-faults.md). Nothing in a request tells the two apart, so `tool_choice` is obeyed as in 0.5.0.

**Test.** `test_a_dropped_search_forces_no_call_of_another_tool` is expected to fail, as does the script.
