# A host's commands failed or skipped checks beside a gateway with a proxy

*Its way out, `--dir`, was replaced by [one rule for every command](../proxies.md).*

Status: fixed

An independent tester, a model, found two faults in [an earlier fix](status_goes_round_the_proxy_beside_a_host.md), before its release.

| Script | How it showed |
|---|---|
| `doctor_skips_a_hosts_faults_beside_a_proxy` | `doctor` exited 0 for a stopped host with the wrong operator key |
| `unjoined_gateway_breaks_a_hosts_commands` | After a gateway had failed to join, `status --network`, `network share` and `network votes` said "join a network first" |

**Cause.** To hide the user's address, commands left the host's folder out altogether, though only its way of dialling shows that address.

**Fix.** They now use that folder's keys and ledger, with the gateway's `proxy` and entries. `doctor` skips only the test of a stopped relay's address, which has to name it.

**Check.** Both scripts and their controls hold. In `tests/cli/test_hidden_address.py`, `test_doctor_finds_a_hosts_fault_through_the_gateways_entries` and
`test_a_gateway_that_has_not_joined_lends_the_host_its_entries` fail without the fix.

**Cost.** These commands need the gateway's proxy to work, unless `--dir` names the host's folder. For a host, `doctor` reads the ledger's verdicts, so an entry can guess that its user has a host, but not which.
