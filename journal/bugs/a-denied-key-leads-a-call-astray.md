# A denied key leads a call astray

Status: fixed

It was found by a test of real hosts that had no seed and failed in one run of two. It has no script, and was never released.

**How it shows.** A required call with one listed value fails with "a tool call that can't be read to its end", even at temperature 0.

**Cause.** So that `1,250` isn't cut to `1`, the mask let any letter or digit follow a member's comma, and then ended the answer. A model that wants a key which the schema forbids is denied its quote. Its next choice is often a blank and a digit. The seeded test of masks follows a model that means a fitting object, so it never met this.

**First fix.** We took a comma for part of a value only in two ways: a digit directly after a number's, or a word after a free string's. Failed calls of SmolLM2-135M, for a closed object with one key, at temperature 1 but for one seed in 24:

| The value | Before | After it |
|---|---|---|
| A listed string | 55 of 240 | 0 of 72 |
| A free string | 17 of 72 | 6 of 72 |
| An integer | 39 of 72 | 2 of 72 |

That cut `1, 250` and `"Flat "B", 12 High Street"` at the comma again, as 0.7.0 did. And after a free string, a word in place of a denied key still failed the answer.

**Fix.** [The model may name the key](../after-a-comma.md), which gets no value and is dropped. That page has the figures and the cost.

**Tests.** `test_a_model_that_is_denied_a_further_key_is_not_led_astray` and `test_a_model_that_wants_a_key_after_a_free_value_may_name_it`.
