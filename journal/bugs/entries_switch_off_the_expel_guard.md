# A gateway's `entries` switched off `expel`'s guard

Status: fixed

Found by an independent tester, a model, with the script `entries_switch_off_the_expel_guard`.

**How it showed.** With one of four relays off, founders whose gateways had `entries` expelled another relay's owner without `--force`, and the ledger halted.

**Cause.** Only the entries were asked, and all other relays were taken to be up.

**Fix.** The ledger counts its spare seats. If it misses more than the replies explain, `expel` and `leave` take relays that were not asked, and that would stay, to hold those. No further relay is dialled.

**Cost.** Behind `entries`, expelling the very relay that is down can need `--force`. An unasked relay with no seat is still taken to be up.

**Test.** Two cases of `test_behind_entries_expel_goes_by_the_ledgers_count_of_seats` fail without the fix. The script and its control hold.
