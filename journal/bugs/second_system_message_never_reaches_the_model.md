# A second system message never reached the model

Status: fixed

Script: `second_system_message_never_reaches_the_model`. An independent tester, a model, found it.

**How it showed.** `prompt_tokens` was the same with and without a 310-byte rule in a developer message. Jurors use the same
template, so no audit saw it.

**Cause.** Turns were given to the chat template as they came, and whatever it rendered was trusted.

**Fix.** [Each request is rendered with labels first](../does-the-template-show-it.md), and gets the first arrangement in
which every label appears, in order. Otherwise it is refused.

**Test.** `tests/models/llama/test_templates.py` tries 54 requests on each of the 82 templates in llama.cpp's source. Of the
74 that can hold a chat, 16 dropped some text before, and 7 refused an ordinary conversation. Now none does either.

**Cost.** Two renderings for each request in place of one, and up to five more of the short labelled kind on strict
templates. For 32,767 messages on Qwen3.5's, encoding takes 2.3 s in place of 1.1 s. A thinking model's prompt used to be
rendered again to find its thought, and no longer is. Prompts change on such templates, so hosts and jurors must be of one release.
