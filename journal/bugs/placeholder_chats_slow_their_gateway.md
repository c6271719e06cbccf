# Chats behind one placeholder slow their gateway

Status: open

Found by an independent tester, a model, with the script `placeholder_chats_slow_their_gateway`. 0.5.0 doesn't have it.

**How it shows.** An app replaces each first question by the same words. The gateway's CPU for a chat rises from 17 to 59 ms over 1,400 chats.

**Cause.** Each chat is filed under the placeholder, so the next one joins the records of all.

**Why it stays.** No fix has been built. The one for [earlier answers](earlier_long_answer_is_not_looked_up.md) should end this too.

**Test.** `test_chats_behind_one_placeholder_share_few_records` is expected to fail.
