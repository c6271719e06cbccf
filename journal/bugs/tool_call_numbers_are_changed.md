# The gateway changed the numbers in a signed call

Status: fixed

Script: `tool_call_numbers_are_changed`. An independent tester, a model, found it. The property test of strict schemas ran
into it too, with a number too large for a float.

**How it showed.** 1.234567890123456789 reached the client as 1.2345678901234567, and 0.99999999999999999 as 1.0.

**Cause.** Arguments were decoded into floats and encoded again, to give a call one spelling.

**Fix.** A number keeps its digits unless a float says exactly the same. Passing all the text on as written would be simpler,
but then `1.50` would differ from the same call as a client sends it back, and the conversation's next turn would not be known.

**Test.** `test_a_call_keeps_the_digits_of_its_numbers` in `tests/models/test_text.py`.

A past call in a request's history was [mended later](past_calls_lose_their_digits.md).
