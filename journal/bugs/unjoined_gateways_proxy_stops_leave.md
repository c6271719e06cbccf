# An unjoined gateway's proxy stopped a running host's commands

Status: fixed

Found by an independent tester, a model, with the script `unjoined_gateways_proxy_stops_leave`.

**How it showed.** After a gateway's failed join, with its proxy off, `leave`, `invite` and `revoke-links` failed as cut off, and did not say where that proxy was set.

**Cause.** Commands [keep to a neighbouring gateway's proxy](members-commands-went-round-the-proxy.md), and `leave` did so even with `--dir`.

**Fix.** A running host with a lease checks the harm and leaves over its own links, so `leave` now goes on without a dial, and says that it could not confirm the result. Other commands name the gateway's file, and what to do.

If a gateway that never joined bars the way, `invite` and `revoke-links` ask only the relays to which the running host is linked, since those see its address anyway.
They may not dial others: a join often fails just because its proxy is off, so that proxy may still be meant. Beside a gateway that has joined, or a stopped host, they still need the proxy or `--dir`.

**Cost.** They first wait about 21 s for the proxy.

**Tests.** The first two in `tests/cli/test_dead_proxy.py` failed before. `test_past_a_dead_proxy_only_the_hosts_doors_are_dialled_and_none_once_the_gateway_has_joined` counts the dials. The script holds.
