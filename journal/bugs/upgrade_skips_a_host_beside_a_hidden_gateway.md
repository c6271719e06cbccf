# `hearthnet upgrade` skipped a host beside a hidden gateway

Status: fixed

Script `upgrade_skips_a_host_beside_a_hidden_gateway`. Found by an independent tester, a model.

**How it showed.** A volunteer ran a host, and a gateway with `entries`. `hearthnet upgrade` named the program only to the gateway, and said nothing of the host, which stopped serving at the switch.

**Cause.** The command took the folders from which commands may dial. A trial dials no one.

**Fix.** It takes every folder that has joined a network, and names any other.

**Cost.** None.

**Test.** `test_the_command_covers_a_host_beside_a_hidden_gateway_and_names_what_it_leaves_out` in `tests/node/test_upgrading.py`.
