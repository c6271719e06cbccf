# Commands showed a user's address to more relays than the gateway did

Status: fixed

An independent tester, a model, found `status_goes_round_the_proxy_beside_a_host`. The second half is the part of K46 that can be fixed.

**How it showed.** Beside a stopped host's folder, `doctor` and `status --network` dialled all six relays directly, though the gateway had `proxy` and `entries`. `network share` did too.
Without those settings, each run from a gateway's folder dialled 16 random relays, or all.

**Cause.** The commands took the last folder, or every one, and only a gateway's has those settings. They knew nothing of the gateway's order of relays.

**Fix.** Without `--dir`, no command dials from a host's or a stopped relay's folder if the gateway beside it hides its address in that network. They [now dial as the gateway does](a-hosts-commands-beside-a-hidden-gateway.md).
From a gateway's folder, a command dials its entries, and only for want of a lease the first 16 in its secret order. Its scouts would dial those too.

**Check.** The script and its control dial none directly. All six cases of `tests/cli/test_hidden_address.py` fail on 0.5.0.

**Cost.** From a gateway's folder, the table of a healthy network shows other relays as not asked. In a halt the command takes twice as long.
