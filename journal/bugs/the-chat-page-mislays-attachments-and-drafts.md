# The chat page mislays attachments and drafts, and says false things

Status: fixed

Found by an independent tester, a model, on 0.7.0. Rows marked \* showed in reading the code for the others. Each test is in `tests/gateway/api/test_page_drafts.py`, and failed before its fix.
The options are in [the page's journal](../the-chat-page.md#what-is-sent-and-what-is-lost).

## An attachment

| How it shows | Cause | Fix | Test |
|---|---|---|---|
| Attach a long PDF, and open another chat while it is read. Its text lands there | `attach` writes to whichever message box is shown when the text comes | Leaving a chat gives up its files, and the page says so | `test_an_attachment_stays_out_of_a_chat_that_was_opened_while_it_was_read` |
| Press Send while it is read. The question goes without it | Nothing tells `ask` that a file is being read | Send says that a file is being read, and keeps the message | `test_no_question_is_sent_without_the_attachment_that_is_being_read` |
| After a stopped or disproved answer, the file stays on screen, but later turns lack it | The file is part of its question, and both halves of a turn that doesn't stand were left out. The warning spoke only of the answer | The question joins the next. One that failed is left out, and the page says so, as `hearthnet chat` now does | `test_an_attachment_outlasts_an_answer_that_does_not_stand` |
| \* Of several files, one that was read wiped out the notice that another was refused | There was one notice, and the last writer won | Each file has its own, until the user sends or leaves | `test_no_file_s_notice_takes_the_place_of_another_s` |
| \* Regenerate took the draft along, and dropped the file that was being read for it | Its own notice replaced that of the file | The file goes with the draft | `test_a_file_that_is_being_read_follows_its_draft_when_an_answer_is_regenerated` |

## Lost text

| How it shows | Cause | Fix | Test |
|---|---|---|---|
| New chat takes the draft out of the old chat | It shares `branch` with Edit and Regenerate, where the draft should follow | The draft stays | `test_new_chat_leaves_a_draft_in_its_chat` |
| A reload cuts a draft of over 1 MiB to 2,000 characters, with no warning before | `clipped` cuts what is saved, and the save then counts as whole | A chat of up to 8 MiB is kept whole. A larger one is cut as before, with a warning that names it | `test_a_very_long_draft_is_kept_whole_or_the_page_says_that_it_is_not` |
| The warning of full storage names one chat of several, and can name the wrong one | `report` took the first chat that has a refusal, which is the oldest | It names them all, newest first | `test_a_full_gateway_s_warning_names_each_chat_that_is_not_kept` |
| A hidden tab doesn't say that a restart lost chats | It doesn't poll, so it lacks what other tabs wrote meanwhile. Losses were counted only at a page's first load | They are counted whenever a tab has been out of touch | `test_a_tab_that_was_hidden_says_what_a_restart_lost` |
| \* A new tab called a chat lost that a hidden one still held | The hidden tab gave it back only once it was shown | It does so when the browser's list shows the loss, and the notice goes | `test_a_hidden_tab_gives_back_a_chat_that_another_has_called_lost` |
| \* Another tab's cut copy replaced a whole draft | A cut save counted as whole | Both versions stay | `test_a_cut_copy_from_another_tab_replaces_no_whole_draft` |
| \* Regenerating a failed turn lost its unsent edit | A turn with no answer was taken to have nothing to keep | An edit counts | `test_regenerating_a_failed_turn_keeps_its_unsent_edit` |
| \* A system prompt that was typed before a reloaded chat had come replaced that chat's | Only drafts were joined | So are these | `test_a_system_prompt_that_is_typed_before_the_chat_has_come_replaces_none` |

## False words

| How it shows | Cause | Fix | Test |
|---|---|---|---|
| A photo of 3 MB is "longer than a prompt may be" | The size is checked before the kind | Its start is decoded first | `test_a_large_photo_is_not_called_a_long_prompt` |
| A PDF of 58 MB is sent to the endpoint that refused it | All endpoints share one message for a body that is too long | That endpoint has its own | `test_a_pdf_that_is_too_large_is_called_so_and_is_not_read` |
| A file of 3 GB has "permission problems" | The whole file is read before its size is checked, and the browser's error is shown | Of a file that is no PDF, only the start is read. A PDF's size is checked first | The same, with a sparse file |
| The list of chats shows a disproved answer with no mark | A row shows the last answer's text, whatever its state | It has a badge, as has every answer that doesn't stand | `test_the_list_of_chats_shows_no_disproved_answer_unmarked` |

## A tester of the fixes

A model found with `new_chat_sends_a_question_without_its_file` that **New chat** took the draft along, dropped the file that was being read, and said so only once that was read. So the question could go without it. The page now says it at once:
`test_a_new_chat_says_at_once_that_the_file_being_read_is_left_out`.

## A tester of the later fixes

A model found these in Chromium, with tabs that were really hidden or frozen. The fixes above had brought the first five, and no release has those.

| How it shows | Cause | Fix | Test |
|---|---|---|---|
| After a restart, typing in an older copy replaces a sleeping tab's draft. Emptying that copy deletes the whole chat | Telling a loss lowered the list's count, which is all that shows a copy to be old | A loss lowers no count. What is left skips the lost counts | `test_a_sleeping_tab_s_text_outlasts_a_restart_whatever_becomes_of_an_older_copy` |
| After a loss, a save that a full gateway refuses loses the whole chat | The first fix above deleted the old copy before it had saved a new one | What is left keeps its name | `test_what_is_left_of_a_chat_outlasts_a_change_that_a_full_gateway_refuses` |
| After a loss, a sleeping tab brings a deleted chat back | That fix renamed only one tab's copy | The same | `test_another_tab_follows_what_is_left_of_a_chat_and_does_not_bring_it_back` |
| Changes are called lost while the list shows them | They came back under a new name, and the notice waited for the old one | It goes once the tab that has them moves the count | The same |
| A question that was called left out, and put back in the box, is sent after all | Its failed turn became a disproved one, whose question stays in | A turn remembers that it failed | `test_a_question_that_was_called_left_out_stays_out` |
| A failed turn's editor says that hosts get its earlier words | It said so of every turn | The warning, the editor, the box and the request all ask `leftOut` | `test_an_editor_says_that_hosts_get_the_earlier_words_only_if_they_do` |
| A file that is mended and attached is still called not attached | Notices went by the `File`, and each pick makes a new one | They go by its name | `test_a_file_that_is_attached_at_the_second_try_is_not_called_left_out` |
| A gateway that lacks its network's release accepts the key, and the page still says that it was refused | The dialog closed only after a success | Any other refusal closes it too | `test_a_chat_page_stops_asking_for_a_key_that_its_late_gateway_has_accepted`, in `tests/node/test_page.py` |
| That gateway's own page begins a slow reload again every 5 s | It waited for ever after the first, but `setInterval` doesn't wait. The test's timer did | It stops its timer, and the test's no longer waits | `test_a_slow_reload_is_not_begun_again`, in the same file |
| `hearthnet chat` doesn't say that a failed question is dropped | Only Stop and disproofs had got those words | A failure has them | `test_failed_and_disproved_answers_leave_the_conversation`, in `test_terminal.py` |
