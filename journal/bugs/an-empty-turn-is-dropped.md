# An empty turn of the user's was dropped

Status: fixed

An independent tester, a model, gave this as a lead. It has no script.

**How it showed.** In `/v1/messages`, a last user message with `content: []` gave an empty answer, shown as finished.

**Cause.** A user's message without text made no turn, which is right only if it holds tool results. The assistant's finished turn was then
last, and was continued.

**Fix.** It is an empty turn, as in the other APIs. The stand-in refuses it, since its answer would change.

**Test.** `test_an_empty_turn_of_the_user_s_is_still_a_turn`.

**Cost.** None.
