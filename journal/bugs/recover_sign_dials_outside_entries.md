# `recover sign` dialled outside `entries`, and a host's commands dialled readers

Status: fixed

Script: `recover_sign_dials_outside_entries`. Found by an independent tester, a model, whose part was the operator's tools. The threat model had the second part.

**How it showed.** A founder with a host, and a gateway with `entries`, signed a recovery. The command knocked at each relay that the draft named as gone, and a drafter can name any. By reading, `--link` with an `https` address
went round the proxy too. Beside a gateway without settings, a host's commands dialled any sixteen relays, a reader's included.

**Cause.** The folder decided the proxy, but each command had to filter its own relays.

**Fix.** [One function](../proxies.md#one-function-for-every-dial) now decides each dial, and a host's commands keep to the gateway's sides. A relay that a recovery may not ask never counts as gone: its signer must name it with `--gone`.
Asking the entries who is up would have trusted two relays with the committee, and can't tell a dead relay from one that runs a later release.

**Cost.** Such a signer types those ids. From a host's folder, `status --network` asks only the gateway's entries and the running host's doors.

**Tests.** In `tests/cli/test_hidden_address.py`: `test_no_command_can_dial_past_the_gateway`, `test_a_hosts_commands_dial_none_of_the_gateways_readers` and
`test_a_recovery_dials_only_the_entries_and_counts_no_other_relay_as_gone`.
