# After a sleep, a suspension for silence reads as one for wrong answers

Status: fixed

**Script:** `sleep_turns_silence_into_wrong_answers`. Found by a tester of this release's fixes, a model.

**How it showed.** A gateway slept and caught up by a snapshot. It then listed a silent host as suspended for wrong answers,
so chats would leave out its honest answers.

**Cause.** The gateway knew a suspension's reason only from verdicts that it saw arrive.

**Fix.** Chats now [read the verdicts themselves](idle_chat_misses_a_ban.md), each with its reason. The gateway's list of suspended hosts,
and its memory of which were silent, are gone. The script read that list, and our adapted copy of it could no longer fail, as a second tester saw. That tester's own script,
`check_chats_through_a_sleep`, drives the terminal and a browser through the sleep. Both keep the answer after a silence, and leave it out after a drop.

**Test.** `tests/gateway/api/test_terminal.py::test_a_suspension_for_silence_takes_no_answer_out_after_a_snapshot`.
