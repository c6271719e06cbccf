# With trusted jurors, a gateway kept a mark for every conversation

Status: fixed

An independent tester, a model, found it by reading. No release has it.

**Cause.** Each new conversation with tools leaves a mark against the last poll's quota, and the next poll clears them. A gateway with trusted jurors never polls, so its memory grew without end.

**Fix.** No mark is left once a new poll is due, since that poll would clear it unread.

**Test.** `test_conversations_that_need_no_poll_leave_no_marks_behind` fails without the fix.
