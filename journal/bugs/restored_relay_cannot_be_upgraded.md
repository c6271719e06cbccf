# A relay that was restored after a switch could not be upgraded

Status: fixed

Script `restored_relay_cannot_be_upgraded`. Found by an independent tester, a model.

**How it showed.** After a switch, a relay was restored from its keys and a link, by the old program. `hearthnet upgrade` then always failed with "it can't read the stored ledger". An empty `totals.json` got a host refused likewise.

**Cause.** A trial fails on anything that a start has to do without. Before a switch that shows a fault of the new program, since the old one keeps the folder in order. After it the old one opens no store, so nothing mended what the trial objected to.

**Fix.** Once the folder has noted the switch to the program that is tried, that passes if it starts.

**Cost.** A late node no longer learns that the new program can't read one of its files. It has no other program to run.

**Test.** `test_after_the_switch_a_trial_passes_what_a_start_would_mend` in `tests/end_to_end/test_trial.py`.
