# Chats behind one placeholder slow their gateway

Status: fixed

Found by an independent tester, a model, with the script `placeholder_chats_slow_their_gateway`. 0.5.0 doesn't have it.

**How it shows.** An app replaces each first question by the same words. The gateway's CPU for a chat rises from 17 to 59 ms over 1,400 chats.

**Cause.** Each chat is filed under the placeholder, so the next one joins the records of all.

**Fix.** A long answer finds its own conversation before the message that precedes it is asked. A chat is not filed under a message whose answer was given to another, and no chat adds over 16 records to its first prompt.

**Check.** The script goes from 18 to 17 ms, and its control from 16 to 18. `repeated_chat_slows_its_gateway` still holds.

**Test.** `test_chats_behind_one_placeholder_share_few_records` fails without the fix.
