# A paused host loaded its model for a trial

Status: fixed

A tester, a model, whose part was the operator's tools, found it with the script `paused_host_loads_its_model_for_a_trial`.

**How it showed.** After a vote for a release, a paused host went from 260 to 738 MB while it said that it was at rest. That would have repeated every hour.

**Cause.** The trial of the new program, which loads the model, ran whether or not the host rested.

**Fix.** A host at rest runs no trial, and keeps its last word. It is not present, so no switch waits for it.

**Test.** `test_a_host_at_rest_puts_its_trial_off`.

**What the fix broke.** A second tester, a model, showed with `paused_host_is_not_told_to_install` that a resting host which lacked the release no longer said what to install. Only the trial itself is now put off.
