# A cache hit told how many tokens of a guess were right

Status: fixed

A tester, a model, found this by reading before 0.5.0, and showed it on llama.cpp with a tiny model.

**How it shows.** Two people share a gateway, and their prompts begin with the same long text, so they have one salt. One sends a guess at the other's next words twice at once.
The second's `cached_tokens` was 996, which is 28 short of a whole block. That is exactly how many tokens matched after the last common block, so the guesser could spell out the rest.

The time showed it too, since each right token was one fewer to read. At the engine, with SmolLM2-360M on one thread, three tries of each digit found a code's next digit 9 times in 10.
With 135M on two threads, the noise hid it from four tries.

**Cause.** A prompt took every token that it had in common with another of its salt. The second prompt took a partial block from the other person's, and later more blocks from its twin. The count left those tokens out the first time, and subtracted them the second.

**Fix.** The count grows only by whole blocks. Past the last block, a prompt takes only whole messages, or all that the other context has read.
So a next turn and a previewed hearing lose nothing, and a new chat reads the few tokens that open its message again. Where a template ends no message with an end token, that chat gets only blocks. The same tries then found the digit 2 times in 10, where chance is 1.

**Tests.** `tests/models/llama/test_pool.py::test_a_conversation_goes_on_from_its_last_whole_message_however_much_of_the_next_is_guessed` and
`tests/models/llama/test_pool.py::test_a_guess_that_is_sent_twice_at_once_is_not_told_how_many_of_its_tokens_were_right`.
