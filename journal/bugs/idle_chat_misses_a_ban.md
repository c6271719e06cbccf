# An idle chat misses a ban

Status: fixed

**Script:** `idle_chat_misses_a_ban`. Found by a tester of this release's fixes, a model.

**How it showed.** A cheat was dropped, and left the roster before the next question. `hearthnet chat` sent its unchecked
answer on as history, unmarked, in 2 of 2 runs with short epochs.

**Cause.** The chat looked at bans only when a question was typed, and only in the roster of that moment. The page had the same fault while its tab was
hidden or closed: on return it read only the last 50 verdicts, and took only drops from them.

**Fix.** The roster is a state, and the question is about history. So both chats read `/verdicts` from the number at which an
unchecked answer was asked for, and each verdict there says whether it `discredits` its host. The page keeps that number with the turn,
so it outlasts a reload. A gateway without a lease may have slept through a ban, so it is read to the end, which only a leased node
can give. If the verdicts can't be had, the question fails with the gateway's own cause, and nothing is sent.

That field is sent only on request. At first it always was, and a verdict then no longer compared equal to itself across an upgrade.

We first meant to read to the end before every question. But each read makes the gateway poll an entry, which would have marked a
chat's follow-up just before it was sent.

**Tests.** In `tests/gateway/api/test_terminal.py`, `test_a_ban_that_is_over_before_the_next_question_takes_an_unchecked_answer_out` and
the four after it. In a browser, `test_a_ban_that_came_and_went_while_the_tab_was_closed_takes_an_unchecked_answer_out`.

**Cost.** In an outage, a follow-up question waits up to 10 s longer for its refusal. After a sleep, a gateway may fetch the verdicts that it
skipped, which it keeps.
