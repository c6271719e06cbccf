# An edited turn of an imported chat went through its reader

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

An independent tester, a model, found `edited_turn_of_an_imported_chat_goes_through_its_reader` in [the new register](../who-has-read.md), before its release.

**How it showed.** A chat that began with another provider went on here. Its entries were cut off, and its last question was edited. For 6 and 3 of 16 chats, a standby then carried what its own host had just read.
0.5.0 refused them all.

**Cause.** A prompt was filed only under its last message. Turns that first arrived inside a prompt were filed nowhere, and neither were those of a chat resumed after a week.

**Fix.** Such turns may be an imported chat or an application's examples, and nothing tells which. All prompts that have them now share one more record, and keep to its sides while they can.
If one of those answers has a call or 64 characters, no standby or recent reader that has read them carries the prompt, and no recent carrier reads it.

| Not chosen | Why |
|---|---|
| Make all such prompts one conversation | An application's examples reach every host. After a change of entries it would need a detour for good, and be refused without one |
| Treat them only as repeats | A repeat is never refused, so the standby would still carry the chat |

**Check.** The script shows 0 of 16, with 4 refused, and its control 0 of 16, with 3 refused. In `tests/overlay/test_register.py`, all three cases of
`test_no_reader_of_an_imported_chat_carries_it_after_an_edit` fail without the fix.

**Cost.** While all entries are down, a prompt with long examples is refused if every standby's host has read them. 0.5.0 refused it too. Such a prompt writes up to three more rows.

**A second fix.** Entries whose operators had read the chat over an hour before still carried the edit. It now takes a detour, unless none is known to work.
`test_no_new_entry_carries_an_edit_of_an_imported_chat_that_it_read_hours_ago` passes. Prompts with long examples take that detour too, and its operator then reads nothing for an hour.

**What is left.** With no detour, those entries carry the edit, or an application's examples would be refused for good. So does a reader, if every imported answer is short.
One case of `test_an_edit_of_an_imported_chat_takes_a_detour_round_an_entry_that_has_read_it` is expected to fail.
