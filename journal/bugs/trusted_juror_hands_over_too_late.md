# A trusted juror's backlog is handed over too late

Status: open

Found by an independent tester, a model, with the script `trusted_juror_hands_over_too_late`.

**How it shows.** With a slow trusted juror, 6 of 14 parallel calls miss a deadline of 70 s. 0.5.0 completes all in 40 s, by showing them to strangers sooner.

**Cause.** [Each case](busy_trusted_juror_loses_calls.md) leaves the usual jurors the time for one call, and they get the whole backlog at once. No fix was tried.

**Test.** `test_a_busy_trusted_juror_makes_no_call_of_a_burst_miss_its_deadline` is expected to fail.
