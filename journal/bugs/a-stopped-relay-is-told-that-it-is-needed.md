# A stopped relay was told that the ledger would halt without it

Status: fixed

A model found this while following a lead on `leave`. A tester, also a model, found it independently, with the script
`a_stopped_relay_is_told_that_leaving_halts_the_ledger`.

**How it showed.** With no seat to spare, `leave` of a relay that was already stopped was refused, because "the ledger would halt". The ledger was running without it.

**Cause.** The count of spare seats already lacked that relay, and the check took it off again.

**Fix.** Only a running relay is asked about its seat. What the network would lack without it is still looked at.

**Test.** `test_only_a_running_relay_is_told_that_the_ledger_would_halt_without_it`.
