# A held answer was lost when its first host changed model

Status: fixed

A tester, a model, found it. Its script is `answer_is_lost_when_its_first_host_changes_model`. 0.5.0 has it.

**How it showed.** A host was restarted with another model 4 s into a held answer. Another wrote the rest, and after 11,000 right tokens the query failed as `answer_unchecked`.

**Cause.** [The fix for unlisted hosts](long_answer_is_lost_when_its_first_host_is_unlisted.md) asked only whether a host is on the roster. Under another model, its case closed unheard.

**Fix.** Gateways and jurors ask `listed_writer`, for which a host under another model is unlisted. It is heard as a stranger, at the cost that the other page gives, and no finding is filed.

**Test.** `test_a_held_part_is_heard_though_its_host_has_changed_model`, with an honest host and with a cheat. The script and its control hold.
