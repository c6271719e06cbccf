# A new chat was refused for an old greeting

Status: open

An independent tester, a model, found `new_chat_is_refused_for_an_old_greeting` in [the new register](../who-has-read.md), before its release.

**How it showed.** After new `entries`, 14 of 18 chats that opened with "Hi" were refused at their second turn, with every node up.

**Cause.** The first turn gave up the earlier chats' record, as a repeat may. The second was looked up by prompt and answer, found those chats again, and inherited all their readers.

**Tried, and undone.** A first turn's answer replaced what was filed under that prompt and answer. The script then served 18 of 18, but [older chats lost their readers](new_greeting_erases_an_old_chats_readers.md).
A leak is worse than a refusal.

**Left to try.** The same, with a look-up of the whole prompt, so that a second question which is sent again still finds its own chat.

**Test.** `test_a_chat_that_has_left_its_twin_does_not_meet_it_again_at_its_second_turn` is expected to fail.
