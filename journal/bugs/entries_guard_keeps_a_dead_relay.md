# Behind `entries`, expelling a dead relay needs `--force`

Status: fixed

Found by an independent tester, a model, with the script `entries_guard_keeps_a_dead_relay`.

**How it showed.** One of four relays was dead. Founders whose gateways had `entries` were refused the vote to expel its owner, since "the ledger could halt". Without `entries` it carried.
Once, just after a founding, votes were refused with all four up. The count of seats was probably not yet known, which the guard takes as none to spare. That was not traced.

**Cause.** The ledger's count doesn't say whose seat is missing, so [the guard](entries_switch_off_the_expel_guard.md) assumed the worst.

**Fix.** The entries now [ask each relay](entries_guard_misses_a_fresh_freeze.md), so the guard knows which is down. No rule on the count alone could permit this vote.

**Test.** `test_behind_entries_the_owner_of_the_only_dead_relay_can_be_expelled` failed before. The script holds.
