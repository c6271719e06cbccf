# Behind `entries`, `expel` misses a relay that has just frozen

Status: open

Found by an independent tester, a model, with the script `entries_guard_misses_a_fresh_freeze`.

**How it showed.** One of four relays froze 1 to 5 s before the last vote to expel another. The voter's gateway had `entries`. The vote carried without `--force`, and the ledger halted, in three runs. A relay whose links close is noticed, and so is a frozen one without `entries`.

**Cause.** Relays outside the entries may not be dialled, so [the guard](entries_switch_off_the_expel_guard.md) uses the ledger's count of seats. A heartbeat counts there for 12.5 s, and by the code for up to 150 s in a large committee.

**What was tried.** No fix was built. The tester suggests waiting for the count to stand that long, if no seat would be spare. That delays such votes, and a relay that freezes during the wait is missed in the same way. Closing the gap needs fresher word of each seat, passed on by the entries.

**Test.** `test_behind_entries_expel_does_not_count_on_a_relay_that_has_just_frozen` is expected to fail.
