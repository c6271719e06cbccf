# A stored answer was built on after it was disproved

Status: fixed

An independent tester, a model, gave this as a lead from reading the code. It has no script.

**How it showed.** An answer completes while its audit by lottery is pending. If it then failed, `previous_response_id` and
`item_reference` went on putting it in prompts. Such a client holds no history from which it could leave the answer out.

**Cause.** The memory kept only the text.

**Fix.** A stored response keeps its completion, and those that it went on from while their audits were open. If any has failed, naming
it gives 400 `answer_disproved`. Earlier responses of the chain stay usable. Leaving the turn out, as the chat page does, would send
another conversation than the client named, with no sign.

**Test.** `test_no_conversation_goes_on_from_an_answer_that_was_disproved_later`.

**Cost.** Such a chain must go on from before the bad answer. Text that a client sends itself is not recognised.
[Later bans](stored-answers-outlive-a-ban.md) were left out at first.
