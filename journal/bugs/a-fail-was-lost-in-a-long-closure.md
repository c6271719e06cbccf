# A failed answer was forgotten in a long closure

Status: fixed

A tester, a model, ran forgers on a real network's deep night. Two suspensions closed it, just after two more had forged. Simulation then showed what would become of those.

**How it showed.** Four jurors failed an answer as the network closed. If it reopened within two epochs, the host was convicted. After a longer closure, such as a night, it never was. It stayed on probation at that one gateway.

**Cause.** A case's clock stops in a closure, so it never stalled. It ended when the ledger closed its epoch. Only stalled and failed cases are filed again, and this one, whether referred or filed again, had yet to hear a juror.

**Fix.** A case that outlives its epoch counts as stalled. And none is filed in a closure, which would use up its 16 filings in a night.

**Test.** `tests/audit/test_docket.py::test_a_failed_answer_convicts_after_a_closure_that_outlasts_its_epochs`.
