# A paused caretaker commits a lapsed recovery

*Fresh recoveries were replaced by [counted witnesses](../counted-witnesses.md).*

Status: fixed

Found by an independent tester, a model, with the script `paused_caretaker_commits_a_lapsed_recovery`.

**How it shows.** A relay that holds a lapsed recovery is paused for 10 s just after its start. On links of 0.6 s, all four relays then stopped as forked, in 3 of 3 runs.

**Cause.** Its 8 s for other relays' word included the pause. So did every other wait of a roll call: for seats, for bystanders, for the last witnesses, and for news after a time out of touch.

**Fix.** All of them count only running time. After a pause of over a lease, a recovery also stops being [fresh](../fresh-recoveries.md) unless it was applied within the last minute.
The script now holds, and so does its control.

**Cost.** A relay that is paused in a roll call waits out the rest of it, which is up to 10 s.

**Test.** `tests/ledger/test_paused_caretakers.py::test_a_caretaker_that_is_paused_as_it_starts_commits_no_lapsed_recovery`.
