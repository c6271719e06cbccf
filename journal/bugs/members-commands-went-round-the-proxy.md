# `invite`, votes and `leave` went round a gateway's proxy

*Its way out, `--dir`, was replaced by [one rule for every command](../proxies.md).*

Status: fixed

A tester, a model, left this as a lead. It has no script.

**How it showed.** Beside a gateway with two `entries`, each of these commands dialled all four relays.

**Cause.** [The earlier fix](status_goes_round_the_proxy_beside_a_host.md) looked for a gateway among the folders that a command can use, and these use only hosts' and relays'.

**Fix.** They look in the gateway's own folder. So does `leave --dir`, since whoever has a host and a relay must give that.

**Cost.** These commands need the gateway's proxy to work, and all but `leave` can do without it through `--dir`. With `entries`, `leave` and `expel` can't ask other relays whether they are down. They first [went by the ledger's count](entries_switch_off_the_expel_guard.md), and now [have the entries ask](entries_guard_misses_a_fresh_freeze.md).
A recovery must hear every relay, so it does not keep to `entries`, and only its signing uses the proxy.

**Test.** All six cases of `test_a_members_commands_keep_to_the_gateways_entries` fail without the fix.
