# A cache hit told how many tokens of a guess were right

Status: fixed

A tester, a model, found this by reading before 0.5.0, and showed it on llama.cpp with a tiny model.

**How it shows.** Two people share a gateway, and their prompts begin with the same long text, so they have one salt. One sends a guess at the other's next words twice at once.
The second's `cached_tokens` was 996, which is 28 short of a whole block. That is exactly how many tokens matched after the last common block, so the guesser could spell out the rest.

**Cause.** The second prompt took a partial block from the other person's, and later more blocks from its twin. The count left those tokens out the first time, and subtracted them the second.

**Fix.** A hit grows only by whole blocks.

**Test.** `tests/models/llama/test_pool.py::test_a_guess_that_is_sent_twice_at_once_is_not_told_how_many_of_its_tokens_were_right`.
