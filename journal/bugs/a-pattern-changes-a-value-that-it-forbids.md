# A pattern's mask changes a value that it forbids

Status: open

**How it shows.** Told that an account is 77-B-310, under the pattern `^\d{6}$`, Granite writes 777310. That fits, and passes its audit.

**Cause.** The mask denies the characters that the pattern never has, and the model takes others.

**Attempt.** With patterns only checked, no such value was changed. But 10 of 20 ordinary requests with a pattern then failed, as for a space in a flight number. [Masks](../masks.md) has the figures.
To go back, have `Patterns.alphabet` return nothing.

**Test.** `test_a_value_with_a_character_that_its_pattern_lacks_is_written_as_it_was_meant` is expected to fail.
