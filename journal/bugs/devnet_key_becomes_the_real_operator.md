# A test network's key became a real operator's

Status: fixed

Found by an independent tester, a model, with the script `devnet_key_becomes_the_real_operator`. [My fix for moved relays](moved_relay_gets_a_second_operator_beside_it.md) brought it, and no release had it.

**How it showed.** After a test network's host was started by hand, the account's next real card used that host's operator key, which anyone can work out from the seed.

**Cause and fix.** Any node that started left its key as the default. One whose operator is derived from its node's key, as only the lab's are, no longer does.

**Test.** `test_a_test_networks_operator_is_no_real_nodes`, which fails without the fix. The script holds.
