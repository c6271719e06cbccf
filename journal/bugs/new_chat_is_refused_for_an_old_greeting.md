# A new chat was refused for an old greeting

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

An independent tester, a model, found `new_chat_is_refused_for_an_old_greeting` in [the new register](../who-has-read.md), before its release.

**How it showed.** After new `entries`, 14 of 18 chats that opened with "Hi" were refused at their second turn, with every node up.

**Cause.** The first turn gave up the earlier chats' record, as a repeat may. The second was looked up by prompt and answer, found those chats again, and inherited all their readers.

**Tried, and undone.** A first turn's answer replaced what was filed under that prompt and answer. The script then served 18 of 18, but [older chats lost their readers](new_greeting_erases_an_old_chats_readers.md).
A leak is worse than a refusal.

**Tried again, and undone.** An older chat was also found by the whole prompt, by its last message, or by its last long answer. And nothing was replaced while standbys stood in for the entries.
The script served 18 of 18. But after a lasting change of entries, an edit of an older chat's second question went through its reader. Only the added lookups remain.

**Why it stays.** A new chat's second question, and an edit of an older chat's, can be the very same prompt. So one can't be served while the other is kept from its readers.

**Tests.** `test_a_chat_that_has_left_its_twin_does_not_meet_it_again_at_its_second_turn` is expected to fail. `test_an_older_chat_keeps_its_readers_after_another_has_opened_alike` guards against the leak.
