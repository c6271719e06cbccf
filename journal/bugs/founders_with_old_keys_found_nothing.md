# Founders with old node keys found nothing

Status: partly fixed

Script: `founders_with_old_keys_found_nothing`. A tester, which is a model, found it before 0.4.0 was released.

Founders who made cards in folders that held only their keys got no first block. Such a folder is just what a restored
relay has, and restored founders must not start a second ledger, so the halt stays. `card` now says so, and it and the
founder guide give the way to found: an empty folder, and the old operator key with `--operator`.

Test: `tests/cli/test_restoring.py::test_a_card_from_old_keys_says_how_to_found_and_that_way_works`.
