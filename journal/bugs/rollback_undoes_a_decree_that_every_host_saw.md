# A rollback undid a decree that every host had seen

Status: fixed

Script `rollback_undoes_a_decree_that_every_host_saw`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** The founders voted `restrict`. After a power cut, the relays came back with older folders. The ledger resumed without the decree, and the host that it had shut out read prompts again.

**Cause.** A follower saved a head only for a verdict or a change of committee. After a restart it had forgotten the decree's block. Heads named no decrees, so no late witness could object, and `recover` counted none.

**Fix.** A decree's block is now a hand-over, and heads count decrees and revocations. [Keeping decrees](../keeping-decrees.md) has the design and its cost. `--forfeit` counts them too.

Blocks of 0.5.0 and earlier count no decrees, so at first a late witness couldn't report the loss of one. The first block after an upgrade now counts as one decree, which stands for them all.
A recovery from older backups therefore takes one more in `--forfeit`, even if no decree came after them.

**Tests.** `tests/ledger/test_lost_decrees.py`, and `tests/node/test_marks.py::test_a_recovery_counts_a_decree_that_its_branch_lacks`.
`tests/release/test_resuming.py::test_backups_from_before_an_upgrade_undo_no_decree_in_silence` rolls back over an upgrade from 0.5.0. Its late witness stopped nothing before.
