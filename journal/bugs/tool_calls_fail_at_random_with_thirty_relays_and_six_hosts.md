# With thirty relays and six hosts, tool calls failed at random

Status: fixed

Script: `tool_calls_fail_at_random_with_thirty_relays_and_six_hosts`. Found by an independent tester, a model. 0.3.0 has it less often.

**How it showed.** Thirty people each ran a relay, and six of them a host. With nothing down, 50 of 320 tool calls failed as `no_jury`. In another run one gateway was refused all of them.

**Cause.** From 30 relays on, a prompt's doors may not read it, unless they were reserved as jurors. That was done only when the case opened, after the attempt had chosen its doors. And the operators of a gateway's six entries never read.

**Fix.** A query that needs jurors reserves them before each attempt, where [its host's doors could leave it too few](the_door_of_a_held_answer_is_then_asked_to_judge_it.md). In simulated time, 7 of 80 calls at eight gateways were refused before, and none after.
The script still failed: two gateways of eight were refused everything. If three of the six hosts' operators run a gateway's entries, as for about one gateway in thirteen (computed), too few may read.

| Then | Why not |
|---|---|
| Let them read | It gives up a rule of privacy for every user, to spare a few a refusal |
| Take later relays in their place | Colluders who run no host would get more entries, and could bring in new relays by adding hosts |
| **Do without them** | Chosen |

A client now leaves out, of its first six, those whose operators run most jurors, until each jury keeps a quorum or three are left. They become standbys. No seventh relay moves up,
and it goes by the epoch's pools, so a host that comes or goes changes nothing. The script completes 320 of 320.

**Tests.** `tests/overlay/test_few_people.py`.

**Cost.** A juror may have been a door of the prompt, if its host had no other, as was already so for hearings. Such a gateway has three to five entries, and so fewer spares. When a pool changes, an entry can become a reader or the
reverse, as when a relay joins or leaves. A gateway whose six are all run by the six hosts' operators is still refused: 1 in 594,000 among thirty people, and 1 in 5,005 among fifteen (computed).
