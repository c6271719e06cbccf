# A ledger whose relays had lost their stores was said to have yet to begin

Status: fixed

Found by an independent tester, a model, who was given the fix of [a new network's log](a-new-network-was-logged-as-halted.md), which had caused this. No release had it.

**How it showed.** All relays of a running club lost `state/`. Each said that the ledger would begin once enough founders ran, and all of those did.

**Cause.** `_unleased` in `node/condition.py` looked only at the store's height.

**Fix.** A node whose floor or checkpoint shows a block reports a halt. One that has never seen a block can't tell a new ledger from a lost one, so it says only that relays have sent none, and gives the advice for both.

**Tests.** `test_a_relay_that_has_lost_its_blocks_does_not_take_the_ledger_for_new` in `tests/node/test_condition.py`. The tester's script holds.
