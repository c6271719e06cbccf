# A rollback undid a decree that every host had seen

Status: partly fixed

Script `rollback_undoes_a_decree_that_every_host_saw`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** The founders voted `restrict`. After a power cut, the relays came back with older folders. The ledger resumed without the decree, and the host that it had shut out read prompts again.

**Cause.** A follower saved a head only for a verdict or a change of committee. After a restart it had forgotten the decree's block. Heads named no decrees, so no late witness could object, and `recover` counted none.

**Fix.** A decree's block is now a hand-over, and heads count decrees and revocations. [Keeping decrees](../keeping-decrees.md) has the design and its cost. `--forfeit` counts them too.

**What is left.** Blocks of 0.5.0 and earlier count no decrees.

**Tests.** `tests/ledger/test_lost_decrees.py`, and `tests/node/test_marks.py::test_a_recovery_counts_a_decree_that_its_branch_lacks`.
What is left has no test, since that needs a rollback that was recorded under 0.5.0.
