# A forced `leave` stopped its host, and reported failure

Status: fixed

Found by an independent tester, a model, with the script `forced_leave_says_it_failed`.

**How it showed.** Beside a gateway whose proxy was off, `leave --force` stopped the host, and then exited 1 as cut off.

**Cause.** [The fix for dead proxies](unjoined_gateways_proxy_stops_leave.md) learnt of one from the check for harm, which `--force` skips.

**Fix.** Behind a `proxy` or `entries`, a forced `leave` of a node that has a lease also tries the way first. If that fails it goes on, and says that it could not confirm the result.

**Cost.** One more visit there. With a dead proxy, the wait of about 20 s now comes before the host stops, as it does without `--force`.

**Test.** The forced case of `test_the_proxys_file_is_named_and_the_host_leaves_by_its_own_links` fails without the fix. The script and its control hold.
