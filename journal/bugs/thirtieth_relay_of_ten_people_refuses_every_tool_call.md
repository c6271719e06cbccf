# Once ten people ran thirty relays, every tool call was refused

Status: partly fixed

Scripts: `thirtieth_relay_of_ten_people_refuses_every_tool_call` and `no_new_host_is_admitted_once_ten_people_run_thirty_relays`. Found by an independent tester, a model. 0.3.0 has both, the first in part.

**How it showed.** Ten people each ran a host and three relays. Every tool call was refused as `no_jury`, and no newcomer was ever verified. With 29 relays all was well.
Among seven people no juror could read at all, and a cheat was served unjudged (`cheat_is_served_with_no_juror_who_may_read_among_seven_people`).

**Cause.** From 30 relays on, the operators of a node's six entries may read nothing that it sends. That counts relays, and bars people: here six of ten.

**First fix.** A network was also small if under 15 people ran its relays, and six of them would be over two fifths of the jurors' operators. Then only a prompt's own carriers are barred.

We first meant to ask only the second. But a test of privacy has 32 people with relays and 12 hosts, and needs every entry barred there. Such a network mostly works, so it keeps the stronger rule.

**Fix.** That rule [counted the wrong thing, and gave up too much](entry_operators_read_prompts_though_they_run_a_fifth_of_the_hosts.md). It is undone. Ten people keep the stronger rule, and their clients [use three entries](tool_calls_fail_at_random_with_thirty_relays_and_six_hosts.md).

**Still open.** Three entries are too many among six people, whose queries are [refused](entries-barred-a-whole-jury.md), and among seven a newcomer reaches four jurors of the five that it needs (computed).
Among seven on real processes a cheat was suspended after 6 wrong answers, but 14 of 17 cases ended undecided, probably since doors barred the other readers, and all was refused once it was out.
The first fix cured these, at a price in privacy that one member could impose on all.

**Tests.** `tests/overlay/test_few_people.py`, where `test_six_people_who_run_thirty_relays_and_all_the_hosts_are_served` is expected to fail.
