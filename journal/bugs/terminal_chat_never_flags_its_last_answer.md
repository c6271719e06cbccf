# The terminal chat never flagged its last answer

Status: fixed

Found by an independent tester, a model, with the script `terminal_chat_never_flags_its_last_answer`.

**How it showed.** A user read a cheat's answer and left. The gateway had known for 35 s that it was wrong, and the chat said nothing.

**Cause.** Audits were looked up only before the next question, and `/new` forgot them.

**Fix.** While an audit is pending and the chat waits at its prompt, it asks the gateway each second. It looks once more as it ends, and goes on watching turns from before `/new`. Bans alone are not polled
for, since that could keep a gateway from resting. They are told at the next question or at the end.

**Test.** `test_the_last_answer_is_flagged_without_another_question`, which fails without the fix. The script holds.
