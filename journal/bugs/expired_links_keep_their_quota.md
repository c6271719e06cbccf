# Expired links kept their quota

Status: fixed

Found by an independent tester, a model, with the script `expired_links_keep_their_quota`.

**How it showed.** Friends made cards with a member's links, and were not listed before those expired. `invite` then said that the member had no invitations left.

**Cause.** The ledger refunds such links when the next one is used. `invite` went by the roster's figure, and so refused to make that one.

**Fix.** Before it refuses, it asks relays whether such a link would be good. That costs one round trip. The roster's figure stays too low until a link is used.

Two notices were wrong too. `invite` said to start within so many days, though the node must be listed by then. And a start gave no warning of a near expiry if `card` had redeemed the link.

**Tests.** Both in `tests/cli/test_expiring_links.py` fail without the fixes.
The script and its control hold.
