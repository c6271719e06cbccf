# A jury's hearings lost their lanes

Status: fixed

A tester, a model, found it in simulation, when a rule about lanes had no effect. No release had it.

**How it showed.** One host's short transcripts, nine at a time, kept a juror from another host's audit, or from a probe, for 102 s. With lanes that takes 2 s. So a cheat could have put off its conviction.

**Cause.** `Juror._hear` passed `on_jury` in the place of `from_ledger`. So a jury's hearings counted as the ledger's own work, which has no lane and goes shortest first. Other readers' hearings also took the jury's memory.
The tests of lanes gave the scheduler its lanes themselves.

**Fix.** Both fields must be named.

**Test.** `tests/audit/test_readers.py::test_one_hosts_short_hearings_keep_no_other_audit_waiting`.
