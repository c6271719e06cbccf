# A forced leave in a halt blames a working proxy

Status: open

Found by an independent tester, a model, with the script `forced_leave_in_a_halt_blames_the_proxy`. 0.5.0 names the halt.

**How it shows.** Just after a halt begins, `leave --force` beside a gateway with a proxy exits 0, and says that it could not confirm through that proxy.

**Cause.** [The fix for a dead proxy](forced_leave_says_it_failed.md) takes any failure to catch up for the proxy's.

**Why it stays.** No fix has been built. It should blame the proxy only if no relay was linked. The test mocks the ledger.

**Test.** `test_a_forced_leave_does_not_blame_a_working_proxy_for_a_halt` is expected to fail.
