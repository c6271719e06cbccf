# A gateway's `entries` switched off `expel`'s guard

Status: fixed

Found by an independent tester, a model, with the script `entries_switch_off_the_expel_guard`.

**How it showed.** With one of four relays off, founders whose gateways had `entries` expelled another relay's owner without `--force`, and the ledger halted.

**Cause.** Only the entries were asked, and all other relays were taken to be up.

**Fix.** At first, `expel` and `leave` went by the ledger's count of spare seats. That was stale and named no one, so the entries now [ask the other relays](entries_guard_misses_a_fresh_freeze.md). The command dials no further relay.

**Test.** `test_behind_entries_expel_does_not_count_on_a_relay_that_has_just_frozen` has a dead relay too. The script and its control hold.
