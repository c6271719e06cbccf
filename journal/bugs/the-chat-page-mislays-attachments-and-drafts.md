# The chat page mislays attachments and drafts, and says false things

Status: partly fixed

Found by an independent tester, a model, on 0.7.0. The causes are from reading the page's code. Each test is in `tests/gateway/api/test_page_drafts.py`, and is expected to fail unless its row says fixed.

## An attachment

| How it shows | Cause | A fix to try | Test |
|---|---|---|---|
| Attach a long PDF, and open another chat while it is read. Its text lands there | `attach` writes to whichever message box is shown when the text comes | **Fixed.** Leaving a chat gives up its files, and the page says so | `test_an_attachment_stays_out_of_a_chat_that_was_opened_while_it_was_read` |
| Press Send while it is read. The question goes without it | Nothing tells `ask` that a file is being read | **Fixed.** Send says that a file is being read, and keeps the message | `test_no_question_is_sent_without_the_attachment_that_is_being_read` |
| After a stopped or disproved answer, the file stays on screen, but later turns lack it | The file is part of its question, and `messagesFor` leaves out both halves of a turn that doesn't stand. The warning speaks only of the answer | Send the question without its answer | `test_an_attachment_outlasts_its_stopped_answer` |

## Lost text

| How it shows | Cause | A fix to try | Test |
|---|---|---|---|
| New chat takes the draft out of the old chat | It shares `branch` with Edit and Regenerate, where the draft should follow | Leave the draft | `test_new_chat_leaves_a_draft_in_its_chat` |
| A reload cuts a draft of over 1 MiB to 2,000 characters, with no warning before | `clipped` cuts what is saved, and the save then counts as whole | Treat it as a refused save | `test_a_very_long_draft_is_kept_whole_or_the_page_says_that_it_is_not` |
| The warning of full storage names one chat of several, and can name the wrong one | `report` takes the first chat that has a refusal | Name them all | None yet |
| A hidden tab doesn't say that a restart lost chats | Not traced. Losses are counted only at a page's first load, and a hidden tab doesn't poll | | None, since the tests' browser hides no tab |

## False words

| How it shows | Cause | A fix to try | Test |
|---|---|---|---|
| A photo of 3 MB is "longer than a prompt may be" | The size is checked before the kind | **Fixed.** Its start is decoded first | `test_a_large_photo_is_not_called_a_long_prompt` |
| A PDF of 58 MB is sent to the endpoint that refused it | All endpoints share one message for a body that is too long | Give that endpoint its own | None yet |
| A file of 3 GB has "permission problems" | The whole file is read before its size is checked, and the browser's error is shown | **Partly fixed.** Of a file that is no PDF, only the start is read. A PDF's size should be checked first | None, since it takes such a file |
| The list of chats shows a disproved answer with no mark | A row shows the last answer's text, whatever its state | **Fixed.** It has a badge | `test_the_list_of_chats_shows_no_disproved_answer_unmarked` |

## A tester of the fixes

A model found with `new_chat_sends_a_question_without_its_file` that **New chat** takes the draft along, drops the file that is being read, and said so only once that was read. So the question could go without it. The page now says it at once:
`test_a_new_chat_says_at_once_that_the_file_being_read_is_left_out`.
