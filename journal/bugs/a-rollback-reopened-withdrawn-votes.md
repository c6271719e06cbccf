# A rollback reopened votes that had been withdrawn

Status: fixed

A tester, a model, left this as a lead. It has no script.

**How it showed.** In simulation, relays with old disks resumed without a withdrawal that every host had seen.

**Cause.** Heads [counted decrees and revocations](../keeping-decrees.md), but no withdrawal.

**Fix.** It counts as a revocation, with the same limits.

**Cost.** A recovery that loses one takes one more in `--forfeit`.

**Tests.** The three `withdraw` cases in `tests/ledger/test_lost_decrees.py` fail without the fix.
