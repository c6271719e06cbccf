# A long answer's writer carries it if another answer follows

Status: open

Found by an independent tester, a model, with the script `earlier_long_answer_is_not_looked_up`. 0.5.0 refuses such prompts.

**How it shows.** An app replaces a question by a placeholder that was once a prompt, and adds a canned turn after the answer. With the entries cut off, the standby whose operator wrote that answer carries it, in 4 and 8 of 24 chats.

**Cause.** `Register._crowded_out` looks up only the last answer.

**Why it stays.** No fix has been built. The tester proposes to look up every long answer, and to bar its readers without joining its conversations.

**Test.** `test_no_writer_carries_its_long_answer_before_a_canned_turn` is expected to fail.
