# Three relays restarted, and a gateway was refused for an hour

Status: fixed

Script: `three_relays_restart_and_a_gateway_is_refused_for_an_hour`. Found by an independent tester of this release's fixes, a model.

**How it showed.** Among ten people with 30 relays, a gateway's three linked entries were down for 30 s. Every query then ended in `no_verified_host`, still five minutes after their return. The hour is from the code.

**Cause.** [The second fix for ten people](thirtieth_relay_of_ten_people_refuses_every_tool_call.md) left three entries, so three failures put the gateway on standbys. That bars the operators of all candidates for an hour, here everyone.

**Fix.** It is undone. The gateway moves to its other three entries. Standbys still bar their operators, but take the loss of all six.

**Test.** `test_among_ten_people_a_gateway_is_served_after_its_three_linked_entries_restart` in `tests/overlay/test_few_people.py`.
