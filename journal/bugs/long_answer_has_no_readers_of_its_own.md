# A long answer's writer carried it in another prompt

Status: partly fixed

Found by an independent tester, a model, with the script `long_answer_has_no_readers_of_its_own`.

**How it showed.** With the entries cut off, a standby carried answers that its own host had written. That happened to 8 of 24 behind a placeholder such as "Please continue.", if those words had once been a prompt. 0.5.0 refused all of those.
It also happened to 3 and 6 of 24 that were sent as a user's message, and to 5 under 0.5.0.

**Cause.** An answer was looked up only if the message before it was unknown. And a message's hash includes its role.

**Fix.** The last answer is looked up unless it is known to have followed that very message.

**Cost.** Chats with the same placeholder come to share their readers. With `--behind`, the script now has no leak, but all 24 are refused as `no_entry`, as in 0.5.0. Its control holds, and serves 13.

**Test.** `test_no_writer_carries_its_long_answer_behind_another_chats_words`. Its first case fails without the fix, and its second is expected to fail.

**What is left.** An answer that comes back as a user's or a tool's message. Nothing was tried. Each long message could also be looked up as an answer, though that would miss one that is quoted among other words.
