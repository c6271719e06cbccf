# An entry's operator started a host, and read the conversation that it had carried

Status: fixed

Script: `an_entrys_operator_starts_a_host_and_reads_the_conversation_it_carried`. Found by an independent tester of this release's fixes, a model.

**How it showed.** Among ten people with 30 relays, the operator of one of a gateway's entries invited a second host. The gateway dropped that entry, connected to a relay whose operator had been reading its prompts,
and sent the former entry's operator second turns of conversations that it had carried: 2, 2 and 1 of 30 in three runs.
So one person saw the address and then the text, against promise 2. The tester did not show that it can tie the two.

**Cause.** [The second fix for ten people](thirtieth_relay_of_ten_people_refuses_every_tool_call.md) did without the entries whose operators ran most jurors, and let those operators read.

**Fix.** It is undone. Hosts have no bearing on a client's entries.

**Tests.** In `tests/overlay/test_few_people.py`, `test_however_few_people_run_thirty_relays_no_entrys_operator_reads` shows that all six stay barred. Only the script starts a second host.

**Cost.** The refusals which that fix had cured are back.
