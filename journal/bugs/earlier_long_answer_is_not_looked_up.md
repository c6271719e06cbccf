# A long answer's writer carries it if another answer follows

*Its fix was replaced by [two sides](../two-sides.md).*

Status: fixed

Found by an independent tester, a model, with the script `earlier_long_answer_is_not_looked_up`. 0.5.0 refuses such prompts.

**How it shows.** An app replaces a question by a placeholder that was once a prompt, and adds a canned turn after the answer. With the entries cut off, the standby whose operator wrote that answer carries it, in 4 and 8 of 24 chats.

**Cause.** `Register._crowded_out` looked up only the last answer.

**Fix.** Every long answer has a record of its readers, which a prompt finds by its [pieces](../pieces-of-texts.md) in any place.

**Check.** The script shows 0 of 24, with 11 refused. Its control shows 0, with 8 refused.

**Test.** `test_no_writer_carries_its_long_answer_before_a_canned_turn` fails without the fix.
