# Nothing could be downloaded behind SOCKS

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `nothing_can_be_downloaded_behind_socks`.

**How it showed.** With a `socks5://` proxy, every download failed with `ImportError`, and so did the advised command.

**Cause.** The hub's client needs `socksio` for SOCKS, which the `llama` extra lacked.

**Fix.** The extra has `httpx2[socks]`. The advice is gone, since a gateway [uses its own proxy](embedding_download_goes_round_the_proxy.md).

**Cost.** One more dependency.

**Test.** `test_a_hosts_weights_come_through_a_socks_proxy` fails without the fix. In the script, all three cases work.
