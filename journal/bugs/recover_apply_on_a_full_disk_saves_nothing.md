# On a full disk, applying a recovery saved nothing

Status: fixed

Script `recover_apply_on_a_full_disk_saves_nothing`. Found by an independent tester, a model.

**How it showed.** `recover apply` exited with 0 and said to start the relay. The ledger stayed halted.

**Cause.** It didn't wait for its write, and a store that is closed gives up after one try.

**Fix.** It waits up to 10 s for the disk's word, and otherwise fails and names the remedy.

**Test.** `tests/cli/test_recover.py`, where a lock keeps the store from taking writes.
