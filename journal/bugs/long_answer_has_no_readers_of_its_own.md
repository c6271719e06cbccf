# A long answer's writer carried it in another prompt

*Its fix was replaced by [two sides](../two-sides.md).*

Status: fixed

Found by an independent tester, a model, with the script `long_answer_has_no_readers_of_its_own`.

**How it showed.** With the entries cut off, a standby carried answers that its own host had written. That happened to 8 of 24 behind a placeholder such as "Please continue.", if those words had once been a prompt. 0.5.0 refused all of those.
It also happened to 3 and 6 of 24 that were sent as a user's message, and to 5 under 0.5.0.

**Cause.** An answer was looked up only if the message before it was unknown. And a message's hash includes its role.

**A first fix** looked up the last answer, and joined its conversation. Chats with one placeholder then shared all readers, and `--behind` had all 24 refused.

**Fix.** An answer, even one that was cut off, has a record of its readers. A prompt finds that by its [pieces](../pieces-of-texts.md), in any role.

**Check.** The script shows 0 of 24, and serves 17. With `--behind`, and in its control, it shows 0 and serves 16.

**Tests.** `test_no_writer_carries_its_long_answer_behind_another_chats_words` and `test_no_writer_carries_an_answer_that_was_stopped_and_is_sent_on` fail without the fix.
