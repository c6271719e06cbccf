# One suspended host of six had gateways refuse the other five

Status: partly fixed

Script: `one_suspended_host_of_six_has_gateways_refuse_the_other_five`. Found by an independent tester of this release's fixes, a model.

**How it showed.** Fifteen people ran 30 relays, and six of them a host. After one was suspended, 3 and 5 of 6 gateways, in two runs, ended every plain query in `no_jury`.

**Cause.** [The first rule on readers](entries-barred-a-whole-jury.md) wanted over two fifths of the seats, and the suspended keep theirs. We had taken that for the court's lowest bar, but two of those four voters can convict.

**Fix.** One voter who may read is enough.

**Still open.** The script still failed, with 2 of 6 gateways refused. A gateway that the suspension leaves no reader must be, and one that it leaves a single reader may be too.
Both come of [barring six people among few](thirtieth_relay_of_ten_people_refuses_every_tool_call.md), whose remedy and expected failures apply.

**Test.** `test_no_host_is_used_whose_jury_the_named_entries_keep_from_reading` in `tests/overlay/test_few_people.py` serves with two readers and with one. Only the script suspends a host.
