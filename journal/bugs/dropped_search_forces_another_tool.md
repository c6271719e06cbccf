# A dropped web search forced a call of another tool

Status: fixed

Found by an independent tester, a model, with the script `dropped_search_forces_another_tool`. 0.5.0 has it.

**How it showed.** With the tools `web_search` and `delete_notes`, and a call required, a question about the weather deleted notes.

**Cause.** The search was dropped, and the demand for a call stayed.

**Fix.** The demand is dropped with the search, unless it names its functions. A provider that searches may also answer with no function call. The script holds.

**What failed.** We first refused such a request. But 0.5.0 promises to accept it, and one of its tests sends one.

**Test.** `test_a_dropped_search_forces_no_call_of_another_tool`, which fails without the fix.
