# A paused caretaker commits a lapsed recovery

Status: open

Found by an independent tester, a model, with the script `paused_caretaker_commits_a_lapsed_recovery`.

**How it shows.** A relay that holds a lapsed recovery is paused for 10 s just after its start. On links of 0.6 s, all four relays then stopped as forked, in 3 of 3 runs.

**Cause.** By the code, its 8 s for other relays' word include the pause. Counting only running time should mend it. That was not tried.

**Test.** `test_a_caretaker_that_is_paused_as_it_starts_commits_no_lapsed_recovery` is expected to fail.
