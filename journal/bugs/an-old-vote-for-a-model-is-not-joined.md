# A vote for a model that 0.1.0 opened could not be joined by name

Status: fixed

It has no script. A tester, a model, saw it once.

**Cause.** A vote names a model's description by its digest, and 0.2.0 added the vocabulary to the built-in ones. So
`add-model smollm2-360m` opened a second vote.

**Fix.** The command joins an open vote on the description without its vocabulary.

**Test.** `test_a_vote_for_a_built_in_model_that_the_first_release_opened_is_joined_by_name` in `tests/cli/test_motions.py`,
with the digest that 0.1.0 computes.
