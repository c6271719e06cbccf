# One suspended host of six had gateways refuse the other five

Status: fixed in simulation. The script has not been run since

Script: `one_suspended_host_of_six_has_gateways_refuse_the_other_five`. Found by an independent tester of this release's fixes, a model.

**How it showed.** Fifteen people ran 30 relays, and six of them a host. After one was suspended, 3 and 5 of 6 gateways, in two runs, ended every plain query in `no_jury`.

**Cause.** [The first rule on readers](entries-barred-a-whole-jury.md) wanted over two fifths of the seats, and the suspended keep theirs. We had taken that for the court's lowest bar, but two of those four voters can convict.

**Fix.** One voter who may read is enough.

**What that left.** The script still failed. In one run 2 of 6 gateways ended every query in `no_jury` (untraced). In another, one did in `answer_unchecked`, with three hosts left to it and 58 undecided cases.

It is older than the rule. `d63faac` passed two runs, but failed a reviewer's, where 1 of 6 gateways ended every query in `no_jury`: the outcome depends on the keys.
In simulated time, with the same seeds and entries, both builds completed 1,609 of 1,920 queries. Neither we nor the reviewer, a model, showed a suspension in simulated time.

The cause, by reading and one trace, is that entries' and doors' operators leave too few readers, so honest hosts go on probation and can't be passed.
We had blamed the stalling, but the script's cheat also lies as a juror. With three hosts left, on two seeds, a host that did both had 14 of 20 plain queries fail. One that only stalled, or only lied, had none fail.
[Honest hosts alone can be refused too](a_door_bars_the_last_reader_and_plain_queries_fail_among_honest_hosts.md). The remedy is that for [barring six people among few](thirtieth_relay_of_ten_people_refuses_every_tool_call.md).

**Test.** `test_no_host_is_used_whose_jury_the_named_entries_keep_from_reading` in `tests/overlay/test_few_people.py` serves with two readers and with one. Only the script suspends a host.
`test_plain_queries_complete_where_entries_leave_three_hosts_and_one_stalls_and_lies` showed what was left, and has passed since 0.5.0.
