# Losing the stores in the first epoch started a second ledger

Status: fixed

Script `first_epoch_has_no_checkpoint`. Found by an independent tester, a model.

**How it showed.** Five of six relays lost `state/` in a network's first ten minutes, and began again from the genesis without a saved ban.

**Cause.** The floor was the checkpoint, which is first written at an epoch's end.

**Fix.** A relay [marks every block](../halting-not-forking.md) in a small file beside its keys.

**Test.** `tests/ledger/test_restarts.py::test_relays_that_lose_their_stores_in_the_first_epoch_wait_for_the_one_that_has_the_verdict`.

**Cost.** One small synced file a block.
