# A member that rested during a change of model could not start again

Status: fixed

Found by an independent tester, a model, whose part was the operator's tools.

**How it shows.** The founders replace the only model while a member is outside its `hours`. Over six epochs later it restarts, and exits with "choose one of this network's models with --model". Until its owner steps in, it is no witness either.
That was so in three runs of three, and not in one within its hours. A member that was merely off for both a change of model and an upgrade died the same way, in the hand-over (seen once).

**Cause.** `check_start` in `cli/host.py` saves the model that it inferred, and `_find_model` refuses that once the saved checkpoint shows it retired. Only a running host that holds the new engine changes over, and a resting one holds none.

A service whose command has `--model OLD` failed at its next start in the same way, even after its host had changed over.

**Fix.** A host whose saved model is no longer listed starts without one, as a witness, and as a juror if it is a member. It then changes over as a running one does, within its owner's limits, or its status gives the command.
The stand-in takes the place of its engine, under the old name. So a host now takes no challenge for a model whose description differs from its engine's, and starts again if that name is listed after all.
A `--model` that the network lacks gives way to the saved model, with a warning. A host that has saved none is still refused.

We first meant to take the only listed model at the start. That would pass over `disk_gb` and `weights`, and a host that could not take it would still be no witness.

**Cost.** The ledger keeps no list of retired names, so a mistyped `--model` on a host that has run before is now a warning too.

**Tests.** In `tests/cli/test_host_model.py`, `test_members_come_back_that_missed_a_change_of_model_or_whose_command_names_the_old_one` runs both cases on real processes. The tester's script holds.
