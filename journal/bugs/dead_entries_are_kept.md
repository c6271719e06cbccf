# A gateway kept its dead entries for 25 minutes

Status: fixed

Script: `dead_entries_are_kept`. Found by an independent tester, a model, whose part was checking a record against every
promise.

This is part of K20.

**How it showed.** With its six entries dead and 16 other relays up, a gateway refused every query until the ledger
unlisted the six.

**Cause.** It never dialled any relay but the first six on the roster, in its secret order.

**Fix.** [Entries are tested, and there are six standbys](../testing-entries.md). The script is served after 13 s.

**Tests.** `tests/overlay/test_checkup.py`, above all `test_six_entries_that_are_dead_or_out_of_reach_are_left`.

**Cost.** Someone who can block the user's connections can now push a gateway onto twelve relays, and not six. One that
has lost all twelve still waits for the ledger to unlist them.
