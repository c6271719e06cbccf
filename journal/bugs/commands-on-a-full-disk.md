# On a full disk, commands crashed and a relay did not restart

Status: fixed

A model found both in [the sweep of commands](commands-confirm-their-effects.md).

**How it showed.** `card`, `network create`, `share` and `invite` ended in a traceback when their output was sent to a full disk. And a relay or
host whose command keeps `--join` with its invitation could not start again there, where one without an invitation did.

**Cause.** Only named files had their errors explained. And every start wrote the invitation again.

**Fix.** `main` explains a lack of room wherever it is met. An invitation that is there already is not written.

**Tests.** The two in `tests/cli/test_full_disks.py`.
