# A host served its old model though `--model` named a listed one

Status: fixed

Found by an independent tester, a model, who was given the fix of [a resting host's start](resting_host_cannot_start_after_a_model_change.md), which had caused this. No release had it.

**How it showed.** The founders added a model while a host was off. Its owner started it with `--model NEW` while no relay answered. It logged that the network had no such model, and then gave 14 of 60 answers of the old one.

**Cause.** `_find_model` in `cli/host.py` took an old roster's lack of the name as proof.

**Fix.** Only a leased roster can say that. Without one, the host saves the name that it was given, and starts with no model, as a witness. On a lease it starts again: with that model if it is listed, and else with the one that was saved before.
Refusing, as 0.7.0 does, would keep a service whose command names a retired model from ending a halt.

**Cost.** Such a start takes one more restart. The earlier name is kept only in memory. So a host that is given an unlisted name twice before any lease is left like one whose model is retired: it changes over, or its status gives the command.

**Tests.** In `tests/cli/test_host_model.py`, `test_a_model_that_is_named_while_no_relay_answers_is_taken_if_it_turns_out_to_be_listed` runs both outcomes on real processes. The tester's script holds.
