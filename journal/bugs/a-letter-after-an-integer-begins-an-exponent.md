# A letter after an integer begins an exponent

Status: open

**How it shows.** Asked "Seat: 22E. Which row?" with a schema of one integer, SmolLM2-135M writes `22E1`. That is 220, and it fits. Four more of six such prompts got an exponent too, and ran on in zeros to their limit.
Found by a [second reader](../tests-replaced-in-0-7-0.md), a model, which tried the case of a deleted test. No larger model was tried.

**Cause.** [A mask forbids no spelling of a valid value](../masks.md), so an integer may go on with `E` or `e`. A model that copies the letter can't take it back, and must then write digits.

**Options.** 0.6.0 [gave integers no exponent](five-fixes-to-answers-brought-faults.md), and so turned 1e6 into 1. Denying only the capital would turn 1E6 into 1, and leave the seat 22e. That was not built.

**Test.** `test_a_model_that_copies_a_letter_after_an_integer_makes_up_no_exponent` is expected to fail.
