# An empty variable switched the proxy off

Status: fixed

Found by an independent tester, a model, with the script `empty_variable_switches_the_proxy_off`.

**How it showed.** With `ALL_PROXY` set and an empty `all_proxy`, a gateway dialled its entries directly, and said nothing.

**Cause.** `urllib`'s `getproxies_environment` deletes a proxy whose name in lower case is set and empty.

**Fix.** The first of the two variables that is not empty names the proxy, for links and for the download of a join file. `no_proxy` is still read as `urllib` reads it: changing that too would have
begun to dial directly where 0.5.0 used the proxy.

**Test.** `test_an_empty_variable_hides_no_proxy`, which fails on 0.5.0. The script and its control hold.
