# A stopped relay's folder took commands round a host's proxy

Status: fixed

Script: `old_relay_folder_takes_commands_round_a_hosts_proxy`. Found by an independent tester, a model.

**How it showed.** A volunteer moved a relay to a server, and left its folder beside a host that had a `proxy`. Five of six commands preferred that folder, and dialled every relay directly, with signed votes.

**Cause.** Only a gateway's folder could hide another's commands.

**Fix.** A host with a `proxy` hides a stopped relay's too. `doctor` then can't test that relay's address, as beside a hidden gateway.

**Test.** `test_a_stopped_relays_commands_go_through_the_proxy_of_the_host_beside_it`.
