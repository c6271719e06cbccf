# A member that rests during a change of model can't start again

Status: open

Found by an independent tester, a model, whose part was the operator's tools.

**How it shows.** The founders replace the only model while a member is outside its `hours`. Over six epochs later it restarts, and exits with "choose one of this network's models with --model". Until its owner steps in, it is no witness either.
That was so in three runs of three, and not in one within its hours. A member that was merely off for both a change of model and an upgrade died the same way, in the hand-over (seen once).

**Cause.** `check_start` in `cli/host.py` saves the model that it inferred, and `_find_model` refuses that once the saved checkpoint shows it retired. Only a running host that holds the new engine changes over, and a resting one holds none.

**A fix to try.** Let a member whose model is retired start as a juror and witness, as a running one goes on, and change over from there.

**Test.** `tests/cli/test_host_model.py::test_a_host_starts_though_its_saved_model_has_been_replaced` is expected to fail.
