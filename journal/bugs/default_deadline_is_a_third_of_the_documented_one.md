# A prompt of figures got a third of its deadline

Status: fixed

Script: `default_deadline_is_a_third_of_the_documented_one`. Found by an independent tester, a model, whose part was real models.

**How it showed.** 8 KB of figures, about 8,000 tokens, ended in a 504 after 134 s, where the manual gives 434 s.

**Cause.** The deadline counted four bytes a token, and a digit is a token.

**Fix.** On a real model it counts a token for each byte, with room for the template, up to the context. Without `max_tokens` the answer is
allowed the whole context. Correcting the deadline by a host's count would let a host lengthen it.

**Test.** `tests/gateway/test_default_deadline.py`, and `test_no_prompt_is_longer_than_its_deadline_allows_for` with SmolLM2's tokenizer.

**Cost.** The default is 53 s longer for the shortest prompt, and its prompt's share is four times as long for prose. A query may wait in the
gateway's queue for half of its time, so that grows too. The stand-in's is unchanged.
