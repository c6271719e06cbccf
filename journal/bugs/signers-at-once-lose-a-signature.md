# Two signers of one recovery file lost a signature

Status: fixed

A model found it in [the sweep of commands](commands-confirm-their-effects.md).

**How it showed.** Two founders ran `recover sign` on one file at once. Both exited with 0, and the file had one signature. Two `recover draft`
at once also both exited with 0, and only the second's draft was left.

**Cause.** Each step looked at the file, spent 13 s making sure of the halt, and then replaced the file. So a signer could also put an old draft back
over a new one.

**Fix.** A step looks again just before it writes, under a lock on the file's folder. A signer adds to the signatures that are there then, and
refuses if the draft has changed. We chose the folder since a replaced file takes its lock with it, and a lock file would be left behind.

**Tests.** The three in `tests/cli/test_recovery_files.py`.

**Cost.** Where a folder can't be locked, as on Windows, the gap is one write and not 13 s.
