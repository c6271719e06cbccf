# The stand-in refuses Codex CLI's first request

Status: fixed

**Script:** `standin_refuses_codex_first_request`. Found by a tester of this release's fixes, a model.

**How it showed.** Codex CLI 0.182.0 sends a namespace with a description, and the stand-in gives 400. 0.3.0 answered, though
Codex then failed on the token limit.

**Cause.** [A description must reach the model](fields_that_change_the_prompt_are_ignored.md), and the stand-in's released
answers ignored it.

**Fix.** [Only answers to plain chats are frozen](../unfreezing-the-stand-in.md), so the stand-in reads the description.

**Test.** `tests/gateway/api/test_inner_fields.py::test_the_stand_in_is_asked_what_any_model_is`.
