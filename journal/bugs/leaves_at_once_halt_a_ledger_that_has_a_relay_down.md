# Leaves at once halted a ledger that had a relay down

Status: fixed

An independent tester, a model, found this on real processes, with the script `leaves_at_once_halt_a_ledger_that_has_a_relay_down`.

**How it showed.** Of twelve relays two were stopped, so one seat was spare. Two ran `leave` together, both went unforced, and the ledger halted.

**Cause.** [The second look](two_leaves_stop_the_network.md) counted the seats that had left, and not those that were down.

**Fix.** A relay also turns back if more seats have left since its first look than were spare then, or if none is spare now. Adding all that have
left to all that are down would have been simpler, but it counts an earlier leaver twice, and so refuses relays that the ledger can spare.

**Test.** `test_relays_that_leave_at_once_count_the_seats_that_are_down`.

**Limit.** A relay that stops in the same seconds may not yet be known to be down.
