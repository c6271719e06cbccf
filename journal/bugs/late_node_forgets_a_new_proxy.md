# A node that lacked the network's release forgot a new `proxy`

Status: fixed

Script: `late_node_forgets_a_new_proxy`. Found by an independent tester, a model, whose part was the operator's tools.

**How it showed.** A gateway that had missed an upgrade was started with `--proxy`, stopped, upgraded and started without options. It dialled relays directly.

**Cause.** A start waited for the later release before it looked at its options.

**Fix.** If it can't hand over at once, it saves its restrictions like any other start, and then waits. That costs nothing.

**Test.** `test_a_node_that_waits_for_a_later_release_saves_its_restrictions_first`.
