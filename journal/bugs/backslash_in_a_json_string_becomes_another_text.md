# A backslash in a string was forced into an escape

Status: fixed

Script: `backslash_in_a_json_string_becomes_another_text`. Found in 0.7.0 by an independent tester, a model.

**How it showed.** `src\main.py` completed as "src", a tab and "est.py", on SmolLM2.

**Cause.** After a backslash the mask allowed only JSON's escapes, so the model took another word.

**Fix.** By [the one rule](../what-the-model-meant.md), any character may follow, and the answer fails unless it is an escape. Doubling the backslash would be a guess, since `C:\new\main` has both kinds.

**Test.** `tests/models/llama/test_meant.py`
