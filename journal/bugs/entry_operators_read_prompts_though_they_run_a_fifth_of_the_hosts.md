# The rule for small networks counted people, where juries count hosts

Status: fixed

Scripts: `entry_operators_read_prompts_though_they_run_a_fifth_of_the_hosts`, `one_hosts_operator_starts_a_relay_and_every_gateway_lowers_its_guard` and `no_host_is_admitted_where_the_relays_operators_run_two_hosts_each`.
Found by an independent tester of this release's fixes, a model. The first two came with [the first fix for ten people](thirtieth_relay_of_ten_people_refuses_every_tool_call.md), and the third is what that fix missed.

**How it showed.** With 30 relays whose operators ran 3 of 15 jurors, entries' operators were sent prompts. One host's operator brought that about for everyone by starting a relay. And where relays' operators ran two hosts each,
the network counted as large, and no newcomer could reach a quorum.

**Cause.** `is_small` compared numbers of operators.

**Fix.** It counts jurors, and asks much less often, since clients now [do without the entries that a jury needs](tool_calls_fail_at_random_with_thirty_relays_and_six_hosts.md). With 30 relays a network is small only if under 15 people run them,
and some client's best three of six would still leave the smallest jury no quorum. That is eight people with a host each, but not nine.

Only counting jurors would, on paper, have mended the three scripts, but left ten people with the leak, and let one large operator lower everyone's guard. We feared that three entries would serve worse than the small network's six.
In simulated time, with ten people and none, one or two of them lost, each rule completed 960 of 960 queries, half of them tool calls.

**Tests.** The last three in `tests/overlay/test_few_people.py`.

**Cost.** Those clients have three entries. Any threshold has a margin, and there one person's relay or host still tips it.
