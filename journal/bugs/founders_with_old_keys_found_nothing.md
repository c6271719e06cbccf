# Founders with old node keys found nothing

Status: fixed

Script: `founders_with_old_keys_found_nothing`. A tester, which is a model, found it before 0.4.0 was released.

Founders who made cards in folders that held only their keys got no first block. Such a folder is just what a restored
relay has, and restored founders must not start a second ledger, so the first fix only warned.

The two differ in time. A relay can have lost nothing of a network that was founded after it got its keys back. So `card`
dates its note of the restore, and the first `--join` drops the note if the genesis is later. If the clock of whoever creates
the network is behind by more than the cards took to arrive, the ledger halts as before, and names the recovery.

Test: `tests/cli/test_restoring.py::test_old_keys_found_a_network_only_if_their_card_is_older_than_it`.
