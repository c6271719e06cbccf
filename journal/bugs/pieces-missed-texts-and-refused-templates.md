# Pieces missed some texts, and refused some templates

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

An independent tester, a model, found these in the first version of [pieces](../pieces-of-texts.md). Each script cuts a gateway's entries, so that a standby carries its prompts.
A leak is a prompt that went through the relay of someone who had read its text. 0.5.0 has all five leaks. Of the refusals it has only the greeting's.

| Script | Before | After | Cause |
|---|---|---|---|
| `edited_field_of_a_template_has_no_readers` | 4 and 7 of 32 leaked | None | Nearly all of the message's sample was its template's |
| `chat_in_one_message_loses_its_readers` | 13 and 17 of 24 leaked | 0 and 2 of 24 | The same |
| `escaped_text_has_no_readers` | 4 and 5 of 24 leaked | None | Escapes changed every piece |
| `numbered_lines_have_no_readers` | 2 and 5 of 24 leaked | None | So did the numbers of short lines |
| `title_and_tags_make_a_question_a_template` | 8 to 14 of 16 leaked | [Fixed later](#the-next-testers-finds), from a client's fifth chat | Four uses make a template |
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
- A question that three other requests have quoted is sent as a template with four fields would be, until their own words are known as templates.
- A private passage that is the lesser part of two messages looks like a retrieved one. Its reader now carries it if no one else can, as in 0.5.0.
- A retrieval application is still refused where its little-used passages are most of a message, or a sample makes it seem so.
- A template's first field has only the ordinary sample. Counts under four are lost at a restart.

## The next tester's finds

Another tester, a model, tried these fixes and found the first four below, which 0.5.0 doesn't have. All need the gateway's entries to be down.
The scripts were lost, so we rebuilt their cases as one run on real processes. It counts a leak by comparing edits with exact repeats, which are always found.

| Script | Before | After | Cause |
|---|---|---|---|
| `restart_makes_a_template_bind_again` | 6 of 12 refused | None | The count was lost, and a shorter message filed more of its template as its own |
| `long_documents_leave_a_template_binding` | The tester had 1 or 2 of 8 refused. The rebuilt case had none, but its test failed | None | Beside a long document, few of a template's pieces were counted |
| `shuffled_labels_are_refused` | 15 of 24 refused | None | Pieces lie across two labels, and each pair is rare |
| `raw_prompt_with_two_edits` | 1 edit was kept from the standby, and 15 repeats | 14 and 14 | Two edits spoil all of its ends |
| `title_and_tags_make_a_question_a_template` | No edit was, and 14 repeats | 13 and 13 | Four uses make a template |

**Fix.**

- `tally.py` counts every piece of a long text. It keeps templates on disk, as one hash for each six pieces in a row.
- It counts lines too. A few pieces across usual lines whose order varies only steer. An edit or an excerpt of such a list still binds.
- `forms.py` files a short raw text under each way to leave out two of twelve groups of its words, until the register has a million hashes of pieces.
- The first time that a whole text comes in a known template is no use of that text.

`python experiments/quotes.py` compares a seeded mix of prompts. These are all of its rows that moved by more than one, out of 200:

| Case | Before | After |
|---|---|---|
| Leak: two edits of a raw prompt of 80, 100 or 150 characters | 106, 68, 7 | 3, 0, 0 |
| Leak: three edits, of 80 or 100 | 161, 119 | 139, 107 |
| Leak: a template's first field after a restart | 27 | 0 |
| Leak: an edit after a title and tags, in the fifth or ninth chat | 196, 200 | 0, 0 |
| Refusal: a shorter field after a restart, long documents, or both | 157, 174, 200 | 0, 0, 0 |
| Refusal: shuffled labels | 4 to 78 | 0 to 8 |
| Refusal: the same, just after a restart | 62 | 17 |
| Refusal: a text that was sent alone, and then four times behind known templates | 10 | 195 |
| Refusal: a raw prompt that is three quarters template, with two fields | 0 | 26 |

The last two are the price of the leaks' fixes, since a gateway is sent the same prompts in each. The first is back to 2 after eight uses, and 0.5.0 refused all of the second.
Three rows of leaks rose by one: two of a field after long documents, and one of a field sent again with its labels reshuffled. We didn't trace those seeds. Most likely a template's pieces had found them by accident.

**Cost.** Filing a turn of 500 tokens took 1.4 to 1.8 ms in place of 1.0, one of 6,000 tokens 10 to 17 ms in place of 6 or 7, and a short raw prompt 3.2 to 4.6 ms in place of 0.8.
A text of 750 kB holds the gateway's loop for about 0.2 s in place of 0.08. The second count may take 10 MB. A short raw prompt has up to 150 hashes on disk.

**What failed.** Each was built and run.

| Attempt | Result |
|---|---|
| Use the count in place of each record's last text, to leave one record in memory | An excerpt in a template had no pieces of its own. Its edit leaked 161 times of 200, in place of 5 |
| Let any small share of pieces across usual lines only steer | Half of a column of data leaked 152 times, in place of 10. So repeated lines and lengths count |
| File every piece that is looked up, to find small excerpts | Those of 100 characters leaked once, in place of 200 times. But a task with eight uses was refused 113 times in place of 2, and rows were 4 to 12 times as large. Pieces overlap, so we expect that a thief could also spell out a text from one guess |
| Let a system prompt bind until its fourth use | A document there kept its readers, but an application's second chat was refused. A gateway is sent the same prompts in both, so no rule serves one and refuses the other |

**Tests.** They are the last ten in `tests/overlay/test_quotes.py`. Each of the five rows has one that failed without the fix. Those of a first field, of half a list, and of a text behind one template pass either way, and guard against a trade.
Three edits, shuffled labels after a restart, and a title in a client's first chat are expected to fail. Lines stay off the disk, since a thief could guess short ones from a dictionary.
