# An unjoined gateway's proxy stopped a running host's commands

Status: partly fixed

Found by an independent tester, a model, with the script `unjoined_gateways_proxy_stops_leave`.

**How it showed.** After a gateway's failed join, with its proxy off, `leave`, `invite` and `revoke-links` failed as cut off, and did not say where that proxy was set.

**Cause.** Commands [keep to a neighbouring gateway's proxy](members-commands-went-round-the-proxy.md), and `leave` did so even with `--dir`.

**Fix.** A running host with a lease checks the harm and leaves over its own links, so `leave` now goes on without a dial, and says that it could not confirm the result. Other commands name the gateway's file, and what to do.

**What is left, by choice.** `invite` and `revoke-links` still need that proxy, or `--dir`, so the script still fails at `revoke-links`. Its control holds.
A join often fails just because its proxy is off, so a failure is no sign that the proxy wasn't meant. And a command dials relays that the host has not shown its address to.

**Test.** The first in `tests/cli/test_dead_proxy.py` fails without the fix. `test_a_hosts_commands_work_beside_an_unjoined_gateways_dead_proxy` is expected to fail.
