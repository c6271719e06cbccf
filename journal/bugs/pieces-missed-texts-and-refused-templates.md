# Pieces missed some texts, and refused some templates

Status: partly fixed

An independent tester, a model, found these in the first version of [pieces](../pieces-of-texts.md). Each script cuts a gateway's entries, so that a standby carries its prompts.
A leak is a prompt that went through the relay of someone who had read its text. 0.5.0 has all five leaks. Of the refusals it has only the greeting's.

| Script | Before | After | Cause |
|---|---|---|---|
| `edited_field_of_a_template_has_no_readers` | 4 and 7 of 32 leaked | None | Nearly all of the message's sample was its template's |
| `chat_in_one_message_loses_its_readers` | 13 and 17 of 24 leaked | 0 and 2 of 24 | The same |
| `escaped_text_has_no_readers` | 4 and 5 of 24 leaked | None | Escapes changed every piece |
| `numbered_lines_have_no_readers` | 2 and 5 of 24 leaked | None | So did the numbers of short lines |
| `title_and_tags_make_a_question_a_template` | 8 to 14 of 16 leaked | Not fixed | Four uses make a template |
| `first_variant_of_a_template_binds_for_good` | 8 of 8 refused | None | The part of a text that its first uses had not quoted never became a template |
| `quoted_line_makes_a_system_prompt_bind` | 8 of 8 refused | None | A message claimed unsampled pieces of the system prompt |
| `well_used_chunks_still_bind` | 1 and 5 of 24 refused | None | Uses were counted for whole texts |
| `greeting_after_a_dated_system_prompt_is_refused` | 8 of 8 refused | None | A greeting was filed with the system prompt before it, so it never became usual |
| `retrieval_app_is_refused_in_an_outage` | 11 to 15 of 24 refused | 1 of 120, in five runs | A passage with under four uses bound |

**Fix.**

- Each filed piece has its own count of uses.
- The gateway counts all pieces of recent prompts in memory. A message claims none that four have had, and is filed under up to eight of those that it adds to a known template.
- JSON's escapes and the numbers of lines are taken out before pieces are cut.
- A short greeting that follows a system prompt is filed by itself.
- A quote from a message of 1,000 characters or more binds only if it is 60% of either text. Otherwise it steers. Any quote of an answer still binds.

**What failed.** We first sampled all pieces that no recent prompt had. Those across the seam of two much-used passages then bound, and `well_used_chunks_still_bind` had 5 of 24 refused. Four pieces are now left out at each seam.

**Tests.** Each row has one in `tests/overlay/test_quotes.py`. Those of the fixes fail without them, and the others are expected to fail.

**Cost.** Filing a first turn of 500 tokens and its answer took 0.89 ms in place of 0.43, and one of 6,000 tokens 4.3 ms in place of 2.3, on a crowded machine.
The count holds up to 131,072 hashes, which we estimate at 10 MB. A filed piece takes a fifth byte, and a long message's record up to 32 more hashes. More edits are found, and so refused where only their readers could carry them.

**What is left.**

- A line of a chat that is sent as one message becomes a template's after four turns. An operator who read only such early turns can then carry the chat.
- A question that three other requests have quoted is sent as a template with four fields would be. We built no other rule for it.
- A private passage that is the lesser part of two messages looks like a retrieved one. Its reader now carries it if no one else can, as in 0.5.0.
- A retrieval application is still refused where its little-used passages are most of a message, or a sample makes it seem so.
- The count in memory is lost at a restart. A template's first field after that, like its first ever, has only the ordinary sample. And until a system prompt has had four more uses, a message can claim a line of it.

## The next tester's finds

Another tester, a model, tried these fixes. 0.5.0 has none of these four. All need the gateway's entries to be down, and none is fixed.

| Script | How it shows | Cause, by reading | Left to try |
|---|---|---|---|
| `restart_makes_a_template_bind_again` | 5 to 8 of 12 much-used templates are refused | The count is lost, and a shorter message files more of its template as its own | Keep common pieces on disk |
| `long_documents_leave_a_template_binding` | 1 or 2 of 8 are | Beside a long document, few of a template's pieces are counted | Allow for that when the next text is short |
| `shuffled_labels_are_refused` | 10 to 16 of 24 prompts are | Pieces lie across two labels, and each pair is rare | Count whole lines too |
| `raw_prompt_with_two_edits` | 9 of 120 short raw prompts leak | Two edits spoil all of its ends | File forms that leave out two parts |

One rule would end the three refusals: a text that quotes a template only steers later ones. But a private field would then leak again as a last resort, and we put the leak above the refusal.
`test_a_standby_carries_a_classifiers_labels_in_any_order` and `test_a_standby_carries_a_much_used_template_with_a_shorter_field` have cases that are expected to fail.
