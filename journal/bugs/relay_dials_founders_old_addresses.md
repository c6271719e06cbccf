# No new relay could catch up once the founders had moved

Status: fixed

**Script:** `relay_dials_founders_old_addresses`. Found by an independent tester, a model, whose part was the ledger and its
disks.

**How it showed.** Each founding relay moved once. A new relay with an invitation seconds old then stayed at height 0, and
advised getting a newer link.

**Cause.** A new replica starts from the genesis, whose address for a founder hid the checkpoint's.

**Fix.** The checkpoint's address is tried first, and the roster's if that fails. Only swapping the two, as the tester
suggested, would have moved the fault: a relay whose store is a little behind its floor has a roster that is newer than its
checkpoint. [Relays that move together](relays_moved_together_halt_the_ledger.md) use the same list.

**Test.** `test_a_relay_with_only_a_checkpoint_finds_founders_that_have_all_moved` in `tests/relay/test_addresses.py`.

**Cost.** None.
