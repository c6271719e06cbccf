# A new chat was refused for an old greeting

Status: fixed

An independent tester, a model, found `new_chat_is_refused_for_an_old_greeting` in [the new register](../who-has-read.md), before its release.

**How it showed.** After new `entries`, 14 of 18 chats that opened with "Hi" were refused at their second turn, with every node up.

**Cause.** The first turn gave up the earlier chats' record, as a repeat may. The second was looked up by prompt and answer, found those chats again, and inherited all their readers.

**Fix.** A first turn's answer now replaces what was filed under that prompt and answer. A repeat that kept to the earlier record files that again. One that gave it up has just sent the same text
through the new entries. Older chats are still found by their later turns.

**Check.** The script and its control serve 18 of 18. `tests/overlay/test_register.py::test_a_chat_that_has_left_its_twin_does_not_meet_it_again_at_its_second_turn` fails without the fix.

**Cost.** The second turn of an older chat with that very first exchange now counts as the new chat's, since nothing tells them apart. A chat whose first answer was cut off still inherits from all.
