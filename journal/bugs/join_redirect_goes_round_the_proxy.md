# A redirected download went round the proxy

Status: fixed

**Script:** `join_redirect_goes_round_the_proxy`. Found by an independent tester, a model, whose part was suspected wrong
answers and leaks.

**How it showed.** A join address on a host in `NO_PROXY` redirected to another host, which the gateway then dialled
directly.

**Cause.** Only the first address was checked against the proxy.

**Fix.** One handler checks the scheme and the proxy before every hop is opened.

**Test.** `test_a_redirect_does_not_go_round_the_proxy` in `tests/node/test_failed_starts.py`.
