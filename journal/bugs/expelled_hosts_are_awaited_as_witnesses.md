# Expelled hosts were awaited as witnesses

Status: fixed

Script `expelled_hosts_are_awaited_as_witnesses`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** The founders expelled a guest with ten of sixteen hosts. After a restart, the relays waited for a seventh witness.

**Cause.** Dropped hosts stay in the peak, of which over two fifths had to testify, but their word is refused.

**Fix.** Seats ask for two fifths of the peak, or of the member hosts that are not dropped, if those are fewer. Absent members count, so a verdict that three fifths of the members have seen is as safe as before. Seats always ask for more than 15% of the peak, so that colluders are never enough.

**Cost.** A network that has dropped 85% of its peak still needs a recovery after a restart.

**Test.** `tests/ledger/test_witness_limits.py::test_expelled_hosts_are_not_awaited_as_witnesses`.
