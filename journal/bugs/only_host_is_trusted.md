# The rule for a trusted juror's doors ignores the chat's model

Status: open

Scripts: `only_host_is_trusted` and `second_model_opens_readers_doors`. Found by an independent tester, a model, that tried [the rule](new_writer_is_the_trusted_jurors_door.md).

**How it shows.**

- A model's only host is uninvited, and is named in `trusted_jurors`. Plain chats get `no_relays` by their second to fourth turn, once its jurors own all of its doors. 0.5.0 served them.
- If any listed model has no other host, readers' relays are the juror's doors for all chats, with everyone up. 0.5.0 has that leak in every network.

**Cause.** `Auditor._is_needed` asks whether any model that the host judges lacks jurors. It should ask only of the chat's model, and also whether the host is needed to write.

**Why it stays.** No fix has been built.

**Tests.** The last two of `tests/audit/test_trusted_doors.py` each have a case that is expected to fail.
