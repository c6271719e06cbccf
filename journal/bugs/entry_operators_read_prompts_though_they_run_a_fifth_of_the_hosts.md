# The rule for small networks counted people, where juries count hosts

Status: fixed

Scripts: `entry_operators_read_prompts_though_they_run_a_fifth_of_the_hosts` and `one_hosts_operator_starts_a_relay_and_every_gateway_lowers_its_guard`.
Found by an independent tester of this release's fixes, a model. They came with [the first fix for ten people](thirtieth_relay_of_ten_people_refuses_every_tool_call.md).

**How it showed.** With 30 relays whose operators ran 3 of 15 jurors, entries' operators were sent prompts. One host's operator brought that about for everyone by starting a relay.

**Cause.** `is_small` compared numbers of operators.

**Fix.** The rule is undone: only the number of relays makes a network small.

We first narrowed it, to count jurors and to apply only where even three entries can't be spared. The scripts held. But any such threshold has a margin, at which one member's relay or host lowers everyone's guard.

**Test.** `test_however_few_people_run_thirty_relays_no_entrys_operator_reads` in `tests/overlay/test_few_people.py`.

**Cost.** [Ten people with thirty relays get no tool calls](thirtieth_relay_of_ten_people_refuses_every_tool_call.md) again.
