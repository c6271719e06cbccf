# An entry without new blocks had queries refused for a minute

Status: fixed

Found by an independent tester, a model, with `stale_entry_has_queries_refused_for_a_minute`.

**How it showed.** Among five people, one relay of four was cut off from the others. Up to 6 of 16 idle gateways then refused queries for 48 s, and blamed the ledger.

**Cause.** Entries were tested only when hosts went unheard, and without a lease no query is sent. Scouts waited 30 to 60 s, since an entry was linked, and closed as soon as they had brought a lease.

**Fix.** A gateway with one or two entries links its standbys when no block has come for 13 s, before the lease runs out. If they bring one, all are tested as usual, and a standby takes over.
If they bring none, nothing changes.

**Check.** No gateway refused for over 15 s in the script, with `--later`, or in its control. In `tests/overlay/test_lull.py` none refuses at all, where each of five cases failed before.

**Cost.** In a club, standbys see the address 13 s into a halt, where scouts showed it after 30 to 60. A gateway that wakes from a rest to such an entry looks up to 5 s later, which was not tested.
