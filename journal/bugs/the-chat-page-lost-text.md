# The chat page lost text to Undo and to a reload

[A list of chats](../the-chat-page.md#a-list-of-chats) has replaced this design, which is that of commit `25a1af8b`.

Status: fixed

Two testers, who were models, found these in 0.5.0 with Chromium. They have no script.

| How it showed | Cause | Fix |
|---|---|---|
| After New chat and an answer, Undo replaced the new chat for good. So did Undo after an edit | Undo was the one replacement that kept nothing | It swaps the two, and offers Redo |
| A reload lost a rewritten question, with no notice | The text was only in the editor's box | It is kept with its turn, and the editor opens again |
| Esc and Enter did nothing in an editor during an answer | Both were refused while one ran | Esc stops the answer. Enter stops and replaces it, and Undo brings it back |

We could have withdrawn Undo at the first answer. But a user often knows only then that the earlier turns were better. Redo lasts as Undo does, until the next question or reload.

**Tests.** `test_undo_keeps_what_it_takes_away`, `test_an_unsent_edit_outlasts_a_reload_until_it_is_cancelled` and `test_an_editor_s_keys_work_during_an_answer` are in `tests/gateway/api/test_page_flows.py`.
Each failed in Chromium before the fix, and passes in Chromium, Firefox and WebKit.

**Cost.** Typing in an editor now saves the conversation, as typing a question does.
