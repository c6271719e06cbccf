# The stand-in opens a new turn after a final assistant message

Status: partly fixed

This is part of K37, a known issue of 0.3.0. It has no script.

**How it shows.** Given the first half of its own answer as a final assistant message, the stand-in doesn't write the second
half. It reads the message, closes the turn, and opens another. Real models continue it.

**Fix.** A request and seed must get the same answer in every release, so it can't be made to continue. The gateway now refuses such a conversation by name.

**What is left.** Every `/v1/completions` request is one such message. It can't be put right either, and refusing it would take that endpoint from every test network. Its
words mean nothing, and every byte of the prompt shapes them, so it is still answered. We first took that as a reason to refuse nothing, though the two cases are easily told apart.

**Tests.** `test_the_stand_in_refuses_to_continue_a_turn_but_takes_a_raw_prompt`. `test_a_raw_prompt_is_continued` in `tests/models/test_standin.py` is expected to fail.
