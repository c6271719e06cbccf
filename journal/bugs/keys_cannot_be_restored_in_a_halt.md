# A relay could not be restored while the ledger waited for it

Status: fixed

Script: `keys_cannot_be_restored_in_a_halt`. Found by an independent tester, a model.

**How it showed.** The manual restores a relay from its keys and a link. In a halt `network share` made none, and an old short link failed.

**Cause.** Both demanded a lease.

**Fix.** If relays answer, `share` gives the last block that they show, and says so. A relay that has a key but no network takes the same
from a short link. Any other newcomer is still told of the halt, and a node that knows of two branches shares neither.

**Test.** `test_a_relay_is_restored_by_a_short_link_while_the_ledger_is_halted` in `tests/node/test_failed_starts.py`.
