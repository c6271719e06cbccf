# `calibrate` could lose its result

Status: fixed

A model found this in [the sweep of commands](commands-confirm-their-effects.md), on real processes with a tiny model. It has no script.

**How it showed.** A calibration can take hours.
- Two at once both said that they had written the file, and the later replaced the earlier. Their tolerances differ, so founders could vote for different models.
- On a full disk it failed only at its end, and the result was gone.
- A name with a space, which the ledger refuses, was calibrated and written without a word.

**Cause.** It looked at the file only before the work, and wrote it only after.

**Fix.** The name is checked and the file is tried first. At the end it replaces nothing, and a result that can't be written is printed, with exit status 1.

**Tests.** `tests/cli/test_calibrate.py`.
