# Six named entries among ten people were refused every plain query

Status: fixed

Script: `six_named_entries_among_ten_people_are_refused_every_plain_query`. Found by an independent tester of this release's fixes, a model.

**How it showed.** Ten people ran 30 relays and a host each. A gateway that named six people's relays got `no_jury` for every query. With five named, or 29 relays, it was served.

**Cause.** Three of nine jurors could read, and [the first rule on readers](entries-barred-a-whole-jury.md) wanted four.

**Fix.** One is enough. That gateway's [tool calls are still refused](thirtieth_relay_of_ten_people_refuses_every_tool_call.md).

**Test.** `test_no_host_is_used_whose_jury_the_named_entries_keep_from_reading` in `tests/overlay/test_few_people.py`.
