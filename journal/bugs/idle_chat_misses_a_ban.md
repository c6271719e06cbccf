# An idle chat misses a ban

Status: open

**Script:** `idle_chat_misses_a_ban`. Found by a tester of this release's fixes, a model.

**How it showed.** A cheat was dropped, and left the roster before the next question. `hearthnet chat` sent its unchecked
answer on as history, unmarked, in 2 of 2 runs with short epochs.

**Cause.** The chat looks at bans only when a question is typed, and only in the roster of that moment.

**Why it is open.** No fix has been tried. The chat could read `/verdicts` from the number that it last saw.

**Test.**
`tests/gateway/api/test_terminal.py::test_a_ban_that_is_over_before_the_next_question_takes_an_unchecked_answer_out` is
expected to fail.
