# A recovery that could not commit held up a returned quorum

Status: partly fixed

Script `pending_recovery_holds_up_a_returned_quorum`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** One of two caretakers died, and the two relays that had been given up returned. Three of four ran, and the ledger stayed halted.

**Cause.** A relay that held a recovery listened only to its caretakers.

**Fix.** While it hears a quorum of the old committee and none of the caretakers, it sets the recovery aside, and asks witnesses as any seat does. Its votes bind it in both. Its status says when a recovery waits.

It does so only where the two quorums must meet, and the caretakers have certified nothing. It doesn't if the recovery is `afresh` or forfeits anything, or if the relay has stopped or lost its store, since it may have forgotten votes or blocks. Those cases take a second recovery, which status names.

**What went wrong.** We first kept the recovery once the relay had voted for its block. A running caretaker that leads does that at once, so two seeds of four stayed halted.

**Cost.** The change of voters waits for the next heartbeat, which takes 5 s in a small network.

**Tests.** `tests/ledger/test_pending_recovery.py`.
For the cases that take a second recovery, `tests/ledger/test_pending_recovery.py::test_a_committee_that_returns_resumes_beside_a_recovery_that_forfeits_a_verdict` is expected to fail.
