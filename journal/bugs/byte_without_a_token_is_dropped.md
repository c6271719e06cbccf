# A byte that has no token is dropped from a prompt

Status: fixed

It was a lead of an independent tester, a model. The script is `byte_without_a_token_is_dropped`.

**How it showed.** SmolLM2 answered `12`, U+001D, `34` from as many tokens as `1234`.

**Cause.** llama.cpp's BPE leaves out a byte that the vocabulary lacks. SmolLM2 lacks 04, 06, 13, 14, 16 and 1D, and the first bytes of Unicode's unassigned planes 4 to 11. Falcon lacks some too. Llama 3, Qwen and Gemma lack none.

**Fix.** A rendered prompt with a byte that is in no token is refused, and the gateway names the cause in its own words. A character that the template escapes, as in JSON, still passes.

**Test.** `test_a_character_that_has_no_token_is_refused_by_name_and_not_dropped` in `tests/models/llama/test_prompts.py`.

**Cost.** On such a model, a conversation that holds one of these gets 400 until it is removed, even where it meant nothing.

**Wrong guess.** The first version checked every kind of tokenizer. WordPiece and Unigram respell text first, so it refused their capitals or new lines. Only BPE is checked.
