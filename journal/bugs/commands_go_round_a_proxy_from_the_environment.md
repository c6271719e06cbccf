# Commands went round a proxy that the gateway had from its environment

Status: fixed

Script: `commands_go_round_a_proxy_from_the_environment`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** The gateway ran under `ALL_PROXY`. In another terminal, `status --network` and `doctor` connected directly to both entries.

**Cause.** Nothing noted that proxy, so each command read its own environment.

**Fix.** Before it dials, a gateway notes the variables in the file `proxy`, and commands use those. The tester proposed a bare mark, and a refusal, but the commands can simply work. `NO_PROXY` is kept too, or an office's proxy
would be asked for relays on its LAN. A start that works without the variables deletes the note. We didn't bind the gateway itself to it: a laptop with a proxy only at work would be cut off at home.

**Cost.** The file may hold the proxy's password, so only its owner can read it. A gateway that still runs 0.7.0 has left no note.

**Tests.** `test_commands_go_through_a_proxy_that_only_the_gateways_environment_had` and `test_a_proxy_from_the_environment_binds_commands_until_a_start_works_without_it`.
