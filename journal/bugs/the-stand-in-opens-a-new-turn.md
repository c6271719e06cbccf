# The stand-in opens a new turn after a final assistant message

Status: partly fixed

This is part of K37, a known issue of 0.3.0. It has no script.

**How it shows.** Given the first half of its own answer as a final assistant message, the stand-in doesn't write the second
half. It reads the message, closes the turn, and opens another. Real models continue it.

**Fix.** A request and seed must get the same answer in every release, so it can't be made to continue. The gateway now refuses such a conversation by name.

A raw prompt is [continued](../unfreezing-the-stand-in.md) since 0.5.0.

**What is left.** A chat's turn is still refused.

**Tests.** `test_a_turn_of_a_chat_is_not_continued` and `test_a_raw_prompt_is_continued` in `tests/models/test_standin.py`.
