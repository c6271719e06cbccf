# One suspended host of six had gateways refuse the other five

Status: partly fixed

Script: `one_suspended_host_of_six_has_gateways_refuse_the_other_five`. Found by an independent tester of this release's fixes, a model.

**How it showed.** Fifteen people ran 30 relays, and six of them a host. After one was suspended, 3 and 5 of 6 gateways, in two runs, ended every plain query in `no_jury`.

**Cause.** [The first rule on readers](entries-barred-a-whole-jury.md) wanted over two fifths of the seats, and the suspended keep theirs. We had taken that for the court's lowest bar, but two of those four voters can convict.

**Fix.** One voter who may read is enough.

**Still open.** The script still fails. In one run 2 of 6 gateways ended every query in `no_jury` (untraced). In another, one did in `answer_unchecked`, with three hosts left to it and 58 undecided cases.
The code from before the rule passed two runs, with other keys. In simulated time, with the same keys and a stalling host that was not yet suspended, twelve gateways completed 60 of 120 queries with the rule or without it,
and 65 on that older code. The honest hosts were on probation, with too few readers to pass them. We did not get a suspension in simulated time.
We put what is left down to [barring six people among few](thirtieth_relay_of_ten_people_refuses_every_tool_call.md), whose remedy and expected failures apply.

**Test.** `test_no_host_is_used_whose_jury_the_named_entries_keep_from_reading` in `tests/overlay/test_few_people.py` serves with two readers and with one. Only the script suspends a host.
