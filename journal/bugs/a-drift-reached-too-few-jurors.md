# A drift reached too few of a large jury

Status: fixed

We found it by tracing why [two `nosystem` cheats had no verdict](../which-cheats-are-dropped.md) among 50 hosts. It has no script.

**How it showed.** The manual says that a drift on a user's answer suspends its host. Among 20 or 50 simulated hosts, one such answer brought no verdict.

**Cause.** A juror told the gateway only that it doubted the answer, and three doubts end a case. A suspension needs 60% of the jury within an epoch. So it took many audited answers, or probes, which a cheat may spare and a busy one declines.
The old test had eight hosts, and audited every answer of a steady load.

**Fix.** A juror reports a drift to the gateway as a blunder, so the gateway shows the answer to the rest of the jury. That gives an accuser nothing new, since a modified gateway could always ask them all.

**Test.** `test_one_answer_that_drifts_suspends_its_host_however_large_the_jury` fails without the fix. Its grades are given, and we didn't run the 50 real hosts again.

**Cost.** Up to 45 jurors read that prompt. An honest machine that drifts is suspended sooner. A drift may also use one of the epoch's places for blunders, if those findings commit first.
