# A pattern's mask changes a value that it forbids

Status: fixed

**How it shows.** Told that an account is 77-B-310, under the pattern `^\d{6}$`, Granite writes 777310. That fits, and passes its audit.

**Cause.** The mask denies the characters that the pattern never has, and the model takes others.

**Fix.** Patterns are only checked. More ordinary requests then fail, as for a space in a flight number. [Masks](../masks.md) has the figures.

**Test.** `test_a_value_with_a_character_that_its_pattern_lacks_is_written_as_it_was_meant`.
