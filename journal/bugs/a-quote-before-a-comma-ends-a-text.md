# An unescaped quote before a comma can end a text

Status: partly fixed

Found by reading, while [masks stopped cutting values short](../what-the-model-meant.md#values). SmolLM2-360M later showed it.

**How it showed.** A model means the text `Sizes 5", "6" and 7`, and forgets to escape its first quote. The answer completed with `Sizes 5`.

**Cause.** Up to the second quote, that is just what a model writes when it ends the text and begins another key. If the schema forbade the key, the mask denied it, and the object was closed.

**Fix.** We first thought that nothing could tell the two apart. But a key has a colon after it. So [the model writes on until there](../after-a-comma.md), and without one the answer fails. Lists and bare strings had the same fault.

**Open.** The text is still cut if its first quote is followed by a new line, a closing bracket, or a comma and a whole key with its colon.

**Tests.** `test_a_value_that_is_no_json_is_cut_in_no_place`. `test_a_text_whose_unescaped_quote_goes_on_as_json_does_is_not_cut` is expected to fail.
