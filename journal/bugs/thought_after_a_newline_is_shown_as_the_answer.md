# A thought after a new line was shown as the answer

Status: fixed

Script: `thought_after_a_newline_is_shown_as_the_answer`. An independent tester, a model, found it.

**How it showed.** GLM 4.6 begins each turn with a new line and then `<think>`. The whole thought came as text, and ignored
its budget.

**Cause.** A thought was recognised only at the very first character.

**Fix.** Up to eight blanks may come first. One pattern, `BEFORE_THOUGHT`, serves the gateway, the budget, stop strings and
the grammar. It is bounded because the blanks are kept back until the next character decides, and a model that writes only
blanks must still be ended by `stop: ["\n"]`.

**Tests.** `test_a_thought_may_follow_blanks` and `test_a_thought_before_required_json_may_follow_a_new_line`.

**Cost.** An answer's leading blanks are shown a token later.
