# The rule for a trusted juror's doors ignored the chat's model

*Replaced by [a trusted juror that decides alone](../trusted-jurors.md). This page tells of commit `25a1af8b`.*

Status: fixed

Scripts: `only_host_is_trusted` and `second_model_opens_readers_doors`. Found by an independent tester, a model, that tried [the rule](new_writer_is_the_trusted_jurors_door.md).

**How it showed.**

- A model's only host is uninvited, and is named in `trusted_jurors`. Plain chats got `no_relays` by their second to fourth turn, once its jurors owned all of its doors. 0.5.0 served them.
- If any listed model had no other host, readers' relays were the juror's doors for all chats, with everyone up. 0.5.0 has that leak in every network.

**Cause.** `Auditor._is_needed` asked whether any model that the host judges lacked jurors, since paths didn't know their prompt's model. It never asked whether the host was needed to write.

**Fix.** A prompt's `Exposure` names its model, and both questions are asked of that one. The auditor also counted entries as doors where paths may not use them. Both now call `reachable_doors`.

**Tests.** `test_a_model_without_hosts_makes_no_reader_a_trusted_jurors_door` and `test_a_chat_goes_on_at_a_models_only_host_though_that_is_uninvited_and_trusted` each have a case that failed before.
