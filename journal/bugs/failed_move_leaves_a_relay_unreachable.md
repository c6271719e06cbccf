# A failed move left a relay unreachable

Status: fixed

Found by an independent tester, a model, with the script `failed_move_leaves_a_relay_unreachable`. [My fix for failed starts](failed_start_makes_a_private_gateway_public.md) brought it, and no release had it.

**How it showed.** A start with a new `--address` and `--listen` failed. The next plain start listened on the new port, and was listed at the old.

**Cause and fix.** `listen` is an interface, which restricts, and a port, which belongs to the address. I had judged each setting alone. If the address changes too, only the interface is now saved early.

**Test.** `test_a_relay_whose_move_fails_listens_on_its_old_port`, which fails without the fix. The script holds.
