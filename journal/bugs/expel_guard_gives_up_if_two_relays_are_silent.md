# `expel` skipped its check if two relays were silent

Status: fixed

Found by an independent tester, a model, with the script `expel_guard_gives_up_if_two_relays_are_silent`.

**How it showed.** One of four relays was off. Another voted, but took no new connections. An unforced `expel` of its owner halted the ledger.

**Cause.** If the silent relays left no quorum, the command took the trouble for its own, and counted none as down.

**Fix.** It does that only if the ledger says that no seat is missing. Otherwise all of them count as down, for `leave` too. The script holds.

**Test.** `test_silent_relays_count_as_down_unless_the_ledger_misses_no_seat`, which failed before.
