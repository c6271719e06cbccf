# A text that a few dozen people shared was published

Status: fixed

K40. It has no script. It was 0.5.0's design, and a model that reviewed the release counted it as a leak.

**How it showed.** Once three gateways that drew the lot had sent a system prompt or document, anyone who started a host could fetch it.

**Cause.** The bulletin's tag was all that a request for the text needed. Two more doors took only public names too. A prompt could leave out any beginning of the text, and be told whether its digest of the whole was right.
And a prompt could name the pin, and be told how many blocks it had in common. Either confirms guesses piece by piece.

**Fix.** All three need [the text's key](../keys-for-listed-texts.md), which only the whole text gives. That page has the cost.
Names and tags are unchanged, so 0.5.0's listings, reservations and blocks stand. None counts as published until a user declares it again. Copies that hosts have already taken can't be recalled.

**What is left.** Anyone can test a guess at a whole text against the bulletin, and at one 16-byte shingle against its tag. A host that has read a text can pass it on.

**Tests.** `tests/routing/test_text_keys.py`. On 0.5.0, a host that had read no prompt fetched the text in `test_a_popular_text_goes_to_no_host_without_its_key`.
