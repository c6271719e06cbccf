# A trusted juror's backlog was handed over too late

*Replaced by [a trusted juror that decides alone](../trusted-jurors.md). This page tells of commit `25a1af8b`.*

Status: fixed

Found by an independent tester, a model, with the script `trusted_juror_hands_over_too_late`. No release had it.

**How it showed.** With a slow trusted juror, 6 of 14 parallel calls missed a deadline of 70 s. 0.5.0 completes all in 40 s, by showing them to strangers sooner.

**Cause.** [Each case](busy_trusted_juror_loses_calls.md) left the usual jurors the time for one call, and they got the whole backlog at once.

**Fix.** A case also leaves them the time to read all of the gateway's other open cases. Handing over at half of the deadline would be simpler, but would show strangers a lone call that had time to spare.

**Cost.** In a burst, strangers read prompts sooner, and perhaps some that the trusted juror would just have finished.

**Tests.** `test_a_busy_trusted_juror_makes_no_call_of_a_burst_miss_its_deadline` fails without the fix. `test_a_trusted_juror_alone_reads_bursts_that_it_has_the_time_for` guards the other side.
The script completes all 14 calls in 44 s. Its control, `--small` and `--big` hold, and so does `slow_trusted_juror_is_passed_over`.
