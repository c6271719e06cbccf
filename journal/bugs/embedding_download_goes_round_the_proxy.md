# The embedding model's download went round the proxy

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `embedding_download_goes_round_the_proxy`.

**How it showed.** With a `^` in the proxy's password, or `all_proxy` beside an empty `ALL_PROXY`, three requests reached the hub's storage directly.

**Cause.** Large files were left to the hub client's native transport, Xet. It reads the proxy variables by its own rules, and goes direct if it can't use them.

**Fix.** In a gateway, Xet and telemetry are off, and `proxy_for` routes each request as it does each link. So the setting `proxy` now downloads too, where it gave advice. See [the design](../downloads-that-can-be-stopped.md).

**Cost.** None known.

**Test.** `test_the_embedding_model_comes_by_the_gateways_proxy` fails without the fix. In the script, no request is direct.
