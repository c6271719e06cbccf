# The rule for small networks counted people, where juries count hosts

Status: fixed

Scripts: `entry_operators_read_prompts_though_they_run_a_fifth_of_the_hosts`, `one_hosts_operator_starts_a_relay_and_every_gateway_lowers_its_guard` and `no_host_is_admitted_where_the_relays_operators_run_two_hosts_each`.
Found by an independent tester of this release's fixes, a model. The first two came with [the first fix for ten people](thirtieth_relay_of_ten_people_refuses_every_tool_call.md), and the third is what that fix missed.

**How it showed.** With 30 relays whose operators ran 3 of 15 jurors, entries' operators were sent prompts. One host's operator brought that about for everyone by starting a relay. And where relays' operators ran two hosts each,
the network counted as large, and no newcomer could reach a quorum.

**Cause.** `is_small` compared numbers of operators.

**Fix.** The rule is undone: only the number of relays makes a network small. Clients [do without the entries that a jury needs](tool_calls_fail_at_random_with_thirty_relays_and_six_hosts.md) instead.

We first narrowed it, to count jurors and to apply only where even three entries can't be spared. The three scripts held. But any such threshold has a margin, at which one member's relay or host lowers everyone's guard.
We feared that three entries would serve worse than the small network's six.
In simulated time, with ten people and none, one or two of them lost, each rule completed 960 of 960 queries, half of them tool calls.

**Tests.** In `tests/overlay/test_few_people.py`, `test_however_few_people_run_thirty_relays_no_entrys_operator_reads` and the test of every choice of six entries.

**Cost.** Those clients have three entries, and [six people with thirty relays are refused](thirtieth_relay_of_ten_people_refuses_every_tool_call.md).
