# After a sleep, a suspension for silence reads as one for wrong answers

Status: open

**Script:** `sleep_turns_silence_into_wrong_answers`. Found by a tester of this release's fixes, a model.

**How it showed.** A gateway slept and caught up by a snapshot. It then listed a silent host as suspended for wrong answers,
so chats would leave out its honest answers.

**Cause.** The gateway knows a suspension's reason only from verdicts that it saw arrive.

**Why it is open.** No fix has been tried. Reading `/verdicts`, as for [an idle chat](idle_chat_misses_a_ban.md), would give
the reasons too.

**Test.** `tests/gateway/api/test_terminal.py::test_a_suspension_for_silence_takes_no_answer_out_after_a_snapshot` is
expected to fail.
