# Cheaper weights went free if probes were spared

Status: fixed

Script `cheaper_weights_are_never_punished_if_probes_are_spared` (K11). Found by an independent tester, a model.

**How it showed.** A 4-bit host that gave probes the true weights completed 40 answers, drew 120 doubts, and stayed verified.

**Cause.** A doubt on a user's answer only brought probes, which are easy to tell.

**Fix.** An error that runs through a long, varied answer is a [drift](../crafted-requests.md). The juror gives the gateway its doubt as before, and tells the ledger what it would of a doubted probe.
A quorum of those suspends. The script's cheat was suspended after one answer. All of 16 answers on 4-bit weights drift, on each built-in model.

**Tests.** `tests/audit/test_grades.py::test_a_host_that_drifts_for_users_is_suspended_though_it_spares_probes`, and `tests/models/llama/test_cheats.py`, which now asks for that very grade.

**Cost.** None in model time. What such a host can still do is in [the next page](forgery-that-looks-like-noise.md).
