# A busy trusted juror made calls miss their deadlines

*Replaced by [a trusted juror that decides alone](../trusted-jurors.md). This page tells of commit `25a1af8b`.*

Status: fixed

Found by an independent tester, a model, with the script `busy_trusted_juror_loses_calls`. The fix that waits for a slow trusted juror brought it, and no release had it.

**How it showed.** Four of six tool calls missed a deadline of 40 s in that juror's backlog, while twelve fast hosts were idle.

**Cause and fix.** The wait had no end. A case now knows its query's deadline, and turns to the usual jurors once only their time is left.

**Cost.** Strangers then read that prompt, as they did in 0.5.0. With long deadlines, calls still wait behind the juror's backlog: up to 101 s in the tester's steady load, where 0.5.0 took 7.

**Test.** `test_a_busy_trusted_juror_makes_no_call_miss_its_deadline`, which fails without the fix. The script holds.
