# A killed relay's child blocked its restart

Status: fixed

Found by the test that kills an upgraded network in its first start. It failed once in CI, and then in 1 of 30 runs on crowded cores.

**How it showed.** A relay that was killed and started at once exited with "is in use by process", which named the dead one. The ledger then lacked that seat.

**Cause.** The ledger's process inherits the folder's lock, and ends when its parent does. But while it is still starting it has yet to look, and a start waited only 1 s for the lock. We had first suspected the roll call.

**Fix.** If the process that the lock names is dead, a start waits up to 20 s. A live holder is refused as quickly as before, except from another container, where its number means nothing.

**Test.** `test_a_start_waits_for_the_child_of_a_dead_holder`, which fails without the fix.
