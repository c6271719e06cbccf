# A relay that repaired its store said that a copy was running

Status: fixed

**Script:** `repaired_relay_says_it_is_copied`. Found by an independent tester, a model, whose part was the ledger and its
disks.

**How it showed.** One byte of a running relay's store went bad. It fetched the store again in a second, and then gave 503
for two minutes with "Another copy of this folder is running".

**Cause.** Any sealing key that followed ours was taken for a copy's. Here the roster had gone back, and showed a key from
before a restart.

**Fix.** When the height goes back, the node waits to see its own key again before it takes another for a copy's.

**Test.** `test_a_relay_that_fetches_its_store_again_takes_its_old_keys_for_no_copy` in `tests/node/test_copies.py`, which
then starts a real copy and sees it reported.

**Cost.** None.
