# The stand-in opens a new turn after a final assistant message

Status: fixed

This is part of K37, a known issue of 0.3.0, and is K102 of 0.5.0. It has no script.

**How it shows.** Given the first half of its own answer as a final assistant message, the stand-in doesn't write the second
half. It reads the message, closes the turn, and opens another. Real models continue it.

**Fix.** It continues the message, which is padded in front as [a raw prompt](../unfreezing-the-stand-in.md) is. 0.4.0 and 0.5.0 refused such a chat, so that no released answer would change.

**Cost.** The answer differs from the wrong one of 0.3.0 and before. Their transcripts name older rules, and convict no one.

**Tests.** `test_a_turn_of_a_chat_is_continued` and `test_a_raw_prompt_is_continued` in `tests/models/test_standin.py`.
