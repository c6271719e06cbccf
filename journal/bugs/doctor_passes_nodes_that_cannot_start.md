# `doctor` passed nodes that could not start

Status: fixed

Found in 0.5.0 by an independent tester, a model, with the script `doctor_passes_nodes_that_cannot_start`.

**How it showed.** It exited 0 for an open `http` without a key, a mistyped `profile` or entry, and a damaged checkpoint with no copy in the store.

**Cause and fix.** Those checks stood inside the steps of a start. Each is now a function that `doctor` calls too. Nothing forces a later check to be shared in that way.

**Tests.** `tests/cli/test_doctor.py`, which fails without the fix. The script holds.
