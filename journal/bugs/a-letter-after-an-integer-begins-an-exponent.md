# A letter after an integer begins an exponent

Status: fixed

**How it shows.** Asked "Seat: 22E. Which row?" with a schema of one integer, SmolLM2-135M writes `22E1`. That is 220, and it fits. Four more of six such prompts got an exponent too, and ran on in zeros to their limit.
Found by a [second reader](../tests-replaced-in-0-7-0.md), a model, which tried the case of a deleted test. No larger model was tried.

**Cause.** [A mask forbids no spelling of a valid value](../masks.md), so an integer may go on with `E` or `e`. A model that copies the letter can't take it back, and must then write digits.

**Options.** 0.6.0 [gave integers no exponent](five-fixes-to-answers-brought-faults.md), and so turned 1e6 into 1. Denying only the capital would turn 1E6 into 1, and leave the seat 22e. That was not built.

**Fix.** The rule says to allow more. So a number may now break off after its point or its `E`, and the gateway's check then fails the answer. The mask no longer forces a digit there.
A call that can't be read used to be shown as text, which only a cheat could bring about. It is now a misfit too.

| Ten greedy prompts on SmolLM2-135M | Right | Explicit misfit | Ran to the limit | Wrong in silence |
|---|---|---|---|---|
| A number must be whole | 2 | 0 | 3 | 5 |
| It may break off | 2 | 7 | 1 | 0 |

The seven are still failures, where a mask with no exponent would probably have got them right.

**Tests.** `test_a_model_that_copies_a_letter_after_an_integer_makes_up_no_exponent` and `test_a_number_may_break_off_and_its_answer_is_then_a_misfit`.
