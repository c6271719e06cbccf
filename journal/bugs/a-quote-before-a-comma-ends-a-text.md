# An unescaped quote before a comma can end a text

Status: open

Found by reading, while [masks stopped cutting values short](../what-the-model-meant.md#values). Shown on a scripted model only.

**How it shows.** A model means the text `Sizes 5", "6" and 7`, and forgets to escape its first quote. The answer completes with `Sizes 5`.

**Cause.** Up to the second quote, that is just what a model writes when it ends the text and begins another key. If the schema forbids the key, the mask denies it, and the object is closed.
A first quote before anything but a comma, a closing bracket or a new line fails the answer, so the usual `The "Best" Years` does.

**Tried.** Nothing before the denied token tells the two apart. To fail both, the mask would have to allow keys that the schema forbids. [Without a mask of keys](../masks.md#what-to-mask), 1 of SmolLM3's 24 answers fitted, and 19 with one.
Denying the comma, as 0.7.0 did, cuts the text too.

**Test.** `test_a_text_with_an_unescaped_quote_before_a_comma_and_a_quote_is_not_cut` is expected to fail.
