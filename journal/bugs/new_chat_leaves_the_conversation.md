# With a system prompt, New chat left the conversation in the gateway

Status: fixed

**Script:** `new_chat_leaves_the_conversation`. Found by a tester of this release's fixes, a model.

**How it showed.** After the page was left and opened again, New chat kept the questions and answers under the tab's earlier
name.

**Cause.** [The fix for copied tabs](copied-tabs-share-a-conversation.md) erased earlier names only if nothing was left to
keep, and a system prompt is something.

**Fix.** They are erased whenever the chat has no turns.

**Test.** `tests/gateway/api/test_page_flows.py::test_a_new_chat_erases_what_was_kept_before_the_page_was_left`.
