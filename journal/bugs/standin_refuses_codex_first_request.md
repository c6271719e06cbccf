# The stand-in refuses Codex CLI's first request

Status: no fix is possible

**Script:** `standin_refuses_codex_first_request`. Found by a tester of this release's fixes, a model.

**How it showed.** Codex CLI 0.182.0 sends a namespace with a description, and the stand-in gives 400. 0.3.0 answered, though
Codex then failed on the token limit.

**Cause.** [A description must reach the model](fields_that_change_the_prompt_are_ignored.md), and the stand-in's released
answers ignored it.

**Why it is open.** The stand-in must give a request its released answer or refuse it, and no request may lose meaning in
silence. Only a refusal keeps both rules. The changelog tells Codex users to take a real model.

**Test.** `tests/gateway/api/test_inner_fields.py` has the refusal. There `test_the_stand_in_takes_a_namespace_with_a_description_as_codex_sends_it` is expected to fail.
