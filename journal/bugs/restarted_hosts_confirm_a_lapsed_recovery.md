# Restarted hosts confirmed a lapsed recovery

Status: fixed

Found by an independent tester, a model, with the script `restarted_hosts_confirm_a_lapsed_recovery`. 0.5.0 forks there too.

**How it showed.** A recovery was applied at one relay, which stayed off while the other three resumed. After a power cut, that relay and the hosts came back first. The hosts confirmed the old halt, and the ledger forked.

**Cause.** A host keeps its newest head only in memory, and saves a checkpoint hourly.

**Fix.** It also saves one at its first lease after any gap of half a lease between two blocks. The script holds.

**Cost.** One more write of the roster after each halt.

**Test.** `test_a_restarted_host_knows_that_a_halt_has_ended`, which failed before.
