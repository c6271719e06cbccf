# The stand-in opens a new turn after a final assistant message

Status: open

This is part of K37, a known issue of 0.3.0. It has no script.

**How it shows.** Given the first half of its own answer as a final assistant message, the stand-in doesn't write the second
half. It reads the message, closes the turn, and opens another. Real models continue it.

**Why it stays.** A request and seed must get the same answer in every release, so it can't be made to continue. It could
refuse. But every `/v1/completions` request is such a message, so that endpoint would stop working on every test network, as
would clients that prefill. Its words mean nothing, and every byte of the message still shapes them. We judged refusing to be
the worse bug.

**Test.** `test_a_final_assistant_message_is_continued` in `tests/models/test_standin.py` is expected to fail.
