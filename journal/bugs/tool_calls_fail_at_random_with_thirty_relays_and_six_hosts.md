# With thirty relays and six hosts, tool calls failed at random

Status: fixed in simulation. The script has not been run since

Script: `tool_calls_fail_at_random_with_thirty_relays_and_six_hosts`. Found by an independent tester, a model. 0.3.0 has it less often.

**How it showed.** Thirty people each ran a relay, and six of them a host. With nothing down, 50 of 320 tool calls failed as `no_jury`. In another run one gateway was refused all of them.

**Cause.** From 30 relays on, a prompt's doors may not read it, unless they were reserved as jurors. That was done only when the case opened, after the attempt had chosen its doors. And the operators of a gateway's six entries never read.

**Fix.** A query that needs jurors reserves them before each attempt, where [its host's doors could leave it too few](the_door_of_a_held_answer_is_then_asked_to_judge_it.md). In simulated time, 7 of 80 calls at eight gateways were refused before, and none after.

**What that left.** The script still failed: two gateways of eight were refused every tool call. If three of the six hosts' operators run a gateway's entries, as for about one gateway in thirteen (computed), too few may read.

| Then | Why not |
|---|---|
| Let them read | It gives up a rule of privacy for every user, to spare a few a refusal. Done for networks of under 15 people, which missed this one, it [leaked prompts](entry_operators_read_prompts_though_they_run_a_fifth_of_the_hosts.md) and was undone |
| Take later relays in their place | Colluders who run no host would get more entries, and could bring in new relays by adding hosts |
| Do without them | The script completed 320 of 320. But [an entry's operator could become a reader](an_entrys_operator_starts_a_host_and_reads_the_conversation_it_carried.md), and [three restarts cost an hour](three_relays_restart_and_a_gateway_is_refused_for_an_hour.md). [Undone](thirtieth_relay_of_ten_people_refuses_every_tool_call.md) |

**The remedy then.** Such a gateway could name `entries` whose operators run no host.

**Tests.** In `tests/overlay/test_few_people.py`, `test_tool_calls_are_served_where_entries_leave_three_jurors_of_five` passes. `test_a_gateway_whose_entries_operators_run_half_of_six_hosts_gets_tool_calls` showed what was left, and has passed since 0.5.0.

**Cost.** A juror may have been a door of the prompt, if its host had no other, as was already so for hearings.
