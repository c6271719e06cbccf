# A text that a few dozen people shared was published

Status: partly fixed

K40. It has no script. It was 0.5.0's design, and a model that reviewed the release counted it as a leak.

**How it showed.** Once three gateways that drew the lot had sent a system prompt or document, anyone who started a host could fetch it.

**Cause.** The bulletin's tag was all that a request for the text needed. Two more doors took only public names too. A prompt could leave out any beginning of the text, and be told whether its digest of the whole was right.
And a prompt could name the pin, and be told how many blocks it had in common. Either confirms guesses piece by piece.

**Fix.** All three need [the text's key](../keys-for-listed-texts.md), which only the whole text gives. That page has the cost.
Names and tags are unchanged, so 0.5.0's listings, reservations and blocks stand. None counts as published until a user declares it again. Copies that hosts have already taken can't be recalled.

**What is left.** Anyone can test a guess at a whole text against the bulletin, and at one 16-byte shingle against its tag. A host that has read a text can pass it on.

**Tried.** We made tags of more shingles. With two, no guess at 16 bytes is confirmed. But a field then decides its tag more often, and a stranger can list all guesses at it at once.
These are extracts of our manual with a code among 30, in 400 trials each:

| Shingles in a tag | Codes with a tag of their own, in 1,000 bytes | In 4,000 |
|---|---|---|
| **1** | 2.3% | 0.5% |
| 2 | 3.8% | 1.3% |
| 4 | 6.0% | 2.0% |
| All | 100% | 100% |

That exposes one user's unlisted secret, to hide 16 bytes of a text that many share. Unless both kinds of tag are kept for good, it also voids 0.5.0's votes, which have no text to take a new tag from: all six hosts kept a blocked text, and none a reserved one under its entry.
So we took it out, and `test_a_tag_confirms_no_guess_at_16_bytes_of_its_text` is expected to fail.

**Tests.** `tests/routing/test_text_keys.py`. On 0.5.0, a host that had read no prompt fetched the text in `test_a_popular_text_goes_to_no_host_without_its_key`.
