# A forced leave in a halt blames a working proxy

Status: fixed

Found by an independent tester, a model, with the script `forced_leave_in_a_halt_blames_the_proxy`. 0.5.0 names the halt.

**How it shows.** Just after a halt begins, `leave --force` beside a gateway with a proxy exits 0, and says that it could not confirm through that proxy.

**Cause.** [The fix for a dead proxy](forced_leave_says_it_failed.md) took any failure to catch up for the proxy's.

**Fix.** A visit that reaches no relay raises `OutOfReachError`, and only that is put down to the proxy. A forced leave no longer looks first, so a proxy that dies while the host stops is covered too.

**Cost.** Without `--force`, a dead proxy is waited for twice, at about 21 s each.

**Tests.** `test_a_forced_leave_does_not_blame_a_working_proxy_for_a_halt` and `test_a_forced_leave_outlasts_a_proxy_that_dies_while_the_host_stops`, which mock the ledger. The script holds.
