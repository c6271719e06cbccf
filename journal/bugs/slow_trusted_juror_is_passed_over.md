# A slow trusted juror was passed over

*Replaced by [a trusted juror that decides alone](../trusted-jurors.md). This page tells of commit `25a1af8b`.*

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `slow_trusted_juror_is_passed_over`.

**How it showed.** A user trusted their own slow host, among fast ones. With 25,000 tokens, six strangers read each conversation too, and could release a call before the trusted juror had failed it.

**Cause.** A case gave every juror four readings at the median speed. That guards against a juror who says for ever that it is at work, and the user has vouched for this one.

**Fix.** A trusted juror is not late while it answers pings with `AT_WORK`, and the writer isn't avoided for that wait. One that is absent, declines or ignores a ping is passed over as before.

**Cost.** A call waits for a busy trusted juror, where strangers might be quicker. After 30 of a case's waits, which is at least two minutes, it ends undecided.

**Test.** `test_a_slow_trusted_juror_is_waited_for_while_it_is_at_work` fails on 0.5.0. In the script and its control, no stranger reads any of the three prompts.
