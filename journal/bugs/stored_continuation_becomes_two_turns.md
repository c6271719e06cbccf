# A continued answer was stored as two turns

Status: fixed

Script: `stored_continuation_becomes_two_turns`. Found by an independent tester, a model.

**How it showed.** After a prefill, or after going on with an answer that was cut, `previous_response_id` gave the model "The answer is"
and " 4." as two turns. At temperature 0 its next answer differed from that to the same conversation sent whole.

**Cause.** A stored output was always added as a new message.

**Fix.** The output of a request that continues is stored as more of the last message, also for a client that names the item. Not on the
stand-in: it [opens a new turn](the-stand-in-opens-a-new-turn.md), so two turns are what was held, and its answers may not change.

**Test.** `test_an_answer_that_was_continued_is_stored_as_one_turn`.

**Cost.** None.
