# One edited system prompt linked all of a user's later chats

Status: fixed

**Script:** `one_edited_system_prompt_links_all_later_chats`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** After one request whose system message ended otherwise, the next ten unrelated chats with the usual message went to one host under one salt.

**Cause.** A whole system message links nothing, unless it is [a branch](../branches-of-a-conversation.md) of another, as one with a clock is. That was recorded
under the text's beginnings, so the edited request overwrote the usual message's record, and each later chat inherited the mistake and renewed it.

**Fix.** Each whole message has its own record of when it began to count as an application's text: at once, or after a minute if it came as a branch. Keeping
only the first half would still have linked every chat of a user whose odd request came first.

The tester's lead on schemas was the same mistake. A long schema with no system message counted as the user's own text, and now doesn't.

**Tests.** `test_one_edited_system_prompt_does_not_link_the_later_chats_with_the_usual_one` and `test_a_long_schema_links_nothing`, in `tests/routing/test_conversations.py`.

**Cost.** A system message that changes less often than each minute is read again for each new chat, as any other of the user's own is. The request that differs is still linked to the one before it.
