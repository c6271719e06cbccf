# A late `cancel-upgrade` said that it had carried

Status: fixed

Script `late_cancel_is_reported_as_carried`. Found by an independent tester, a model.

**How it showed.** A vote to cancel was on its way when the network switched. The command said "That carried, and is in effect."

**Cause.** If the ledger never took a vote, and the roster had since come to object to it, the command took that for success. Here the objection was that no upgrade was waiting.

**Fix.** It says that an order carried only if it saw that. Otherwise it fails with the objection, or says that the network has switched.

**Cost.** None.

**Test.** `test_a_vote_that_is_overtaken_is_not_reported_as_carried` in `tests/cli/test_motions.py`.
