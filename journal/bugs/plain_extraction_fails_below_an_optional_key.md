# A plain extraction failed below an optional key

Status: fixed

A tester, a model, found it with the script `plain_extraction_fails_below_an_optional_key`. It came with `762bbe85`, and was never released.

**How it shows.** Under `{name, age?, address: {city}}`, SmolLM2-360M's answer ended as `invalid_answer` at `"city": "Madrid", "additionalProperties":`.

**Cause.** The model copies that key from the schema in its prompt, and the mask took it for a name of the optional key.

**Fix.** That key stands for no other, so it is dropped wherever it is. A copy of `"required"` [can still fail an answer](../after-a-comma.md#a-key-that-may-mean-any-listed-one), since a model may mean a listed key by it.

**Test.** `test_a_keyword_that_is_copied_from_the_schema_is_dropped_wherever_it_stands`.
