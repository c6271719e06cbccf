# With thirty relays and six hosts, tool calls failed at random

Status: partly fixed

Script: `tool_calls_fail_at_random_with_thirty_relays_and_six_hosts`. Found by an independent tester, a model. 0.3.0 has it less often.

**How it showed.** Thirty people each ran a relay, and six of them a host. With nothing down, 50 of 320 tool calls failed as `no_jury`. In another run one gateway was refused all of them.

**Cause.** From 30 relays on, a prompt's doors may not read it, unless they were reserved as jurors. That was done only when the case opened, after the attempt had chosen its doors. And the operators of a gateway's six entries never read.

**Fix.** A query that needs jurors reserves them before each attempt, where the jury is a whole pool. In simulated time, 7 of 80 calls at eight gateways were refused before, and none after.
The script still fails: six gateways completed all 240 calls, and two were refused all 80.

**Still open.** If three of the six run a gateway's entries, as for about one gateway in thirteen (computed), too few may read, for as long as it keeps its key. The setting `entries` cures it.
Letting them read, [as among ten people](thirtieth_relay_of_ten_people_refuses_every_tool_call.md), would give up a rule of privacy for every user of such a network, to spare a few a refusal. We did not build that, nor a choice of entries
that avoids the jurors' operators, which would favour colluders who run no host.

**Tests.** In `tests/overlay/test_few_people.py`, `test_tool_calls_are_served_where_the_operators_of_thirty_relays_run_the_few_hosts`. The last test there is expected to fail.

**Cost.** A juror may have been a door of the prompt, if its host had no other. That was already so for hearings.
