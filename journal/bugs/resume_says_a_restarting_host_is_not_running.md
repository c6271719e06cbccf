# `resume` said that a host which was changing its model was not running

Status: fixed

Found by an independent tester, a model, who was given the fix of [a resting host's start](resting_host_cannot_start_after_a_model_change.md).

**How it showed.** Three members were paused while the founders replaced the model. On `resume`, each started itself again and served, but the command said that it was not running, or did not answer.

**Cause.** `switch` in `cli/pause.py` gave up at the first free lock or closed page, and a restart has both.

**Fix.** Once the host has taken the request, `pause` and `resume` wait through 15 s of a free lock, and a minute of silence.

**Cost.** They take that much longer to report a host that stops or hangs meanwhile. After a self-test of over a minute, they say that it does not answer and may still be starting.

**Tests.** `test_resume_outwaits_a_host_that_starts_itself_again` in `tests/cli/test_pause.py`. The tester's script holds.
