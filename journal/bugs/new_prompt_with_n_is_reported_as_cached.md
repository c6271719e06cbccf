# A new prompt with several choices was reported as cached

Status: fixed

Script: `new_prompt_with_n_is_reported_as_cached`. Found by an independent tester, a model. 0.5.0 has it less often.

**How it showed.** With `n: 16`, 22 of 40 new prompts were said to be nearly all cached.

**Cause.** The count was the first choice's, which had often hit on another choice's work.

**Fix.** Each prompt counts by its choice that hit least.

**Test.** `test_a_choice_that_hits_on_its_siblings_prompt_counts_as_no_hit` failed before. The script holds.
