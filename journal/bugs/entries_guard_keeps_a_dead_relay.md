# Behind `entries`, expelling a dead relay needs `--force`

Status: open

Found by an independent tester, a model, with the script `entries_guard_keeps_a_dead_relay`.

**How it showed.** One of four relays was dead. Founders whose gateways had `entries` were refused the vote to expel its owner, since "the ledger could halt". Without `entries` it carried.
Once, just after a founding, votes were refused with all four up. The count of seats was probably not yet known, which the guard takes as none to spare. That was not traced.

**Cause.** The ledger's count doesn't say whose seat is missing, so [the guard](entries_switch_off_the_expel_guard.md) assumes the worst.

**What was tried.** Only the refusal changed: it now says that `--force` is safe if just that operator's relays are down. The count is the same when another unasked relay is the dead one, and the vote then halts the ledger. So no rule on the count alone can permit it.

**Tests.** `test_behind_entries_the_owner_of_the_only_dead_relay_can_be_expelled` is expected to fail. `test_behind_entries_a_refusal_says_when_force_is_harmless` fails without the new words.
