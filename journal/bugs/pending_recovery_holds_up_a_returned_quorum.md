# A recovery that could not commit held up a returned quorum

Status: partly fixed

Script `pending_recovery_holds_up_a_returned_quorum`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** One of two caretakers died, and the two relays that had been given up returned. Three of four ran, and the ledger stayed halted.

**Cause.** A relay that held a recovery listened only to its caretakers.

**Fix.** While it hears a quorum of the old committee and none of the caretakers, it sets the recovery aside, and asks witnesses as any seat does. Its votes bind it in both. Its status says when a recovery waits.

It does so only where the two quorums must meet, and the caretakers have certified nothing. At first it also didn't if the recovery was `afresh` or forfeited anything. It now goes by what the relay itself has forgotten. One whose floor came down declares a loss,
and an `afresh` recovery is set aside once the voided height has its block.

**What is left.** A relay that has stopped, lost blocks, or voided its votes at an undecided height doesn't vote with the committee. It could contradict a vote that it no longer knows, or vouch that a
block never existed, and two quorums may share only that relay. So those cases take a second recovery, which status names.

**What went wrong.** We first kept the recovery once the relay had voted for its block. A running caretaker that leads does that at once, so two seeds of four stayed halted.

**Cost.** The change of voters waits for the next heartbeat, which takes 5 s in a small network.

**Tests.** `tests/ledger/test_pending_recovery.py`.
