# A host was served though no juror could read that gateway's prompts

Status: fixed

Found by reading, after `cheat_is_served_with_no_juror_who_may_read_among_seven_people` had shown it for few people. We showed it in simulated time, and have no script.

**How it showed.** Thirty people ran relays and six of them hosts. A gateway whose entries were run by five of the six completed plain answers from the sixth, which no juror could ever check. That breaks promise 5.

**Cause.** `hindrance` counts a jury's voters, and knows nothing of one gateway. Readers were counted only for held answers and hosts on probation.

**Fix.** Where entries' operators never read, a gateway uses a host only if a voter of its jury may. A host that has no vote itself needs the voters of two operators.
So either two operators' voters may read, or no host is used and the gateway refuses as `no_jury`. Small networks are unchanged: there each query has other readers.

**What failed.** We first asked for over two fifths of the jury's seats. One host could then [shut out its rivals by declining to judge](one_host_declines_to_judge_and_gets_all_of_a_gateways_prompts.md), and [one suspension](one_suspended_host_of_six_has_gateways_refuse_the_other_five.md) or
[six named entries](six_named_entries_among_ten_people_are_refused_every_plain_query.md) had everything refused.

**Test.** `test_no_host_is_used_whose_jury_the_named_entries_keep_from_reading` in `tests/overlay/test_few_people.py`.

**Cost.** Where only two operators' hosts may read, either can have that gateway refuse everything, by declining to judge as by leaving. A host without a vote is refused beside one reader, who could have checked it.
We put promises 2 and 5 first there. [Seven people with thirty relays](thirtieth_relay_of_ten_people_refuses_every_tool_call.md) are refused every query, and the refusal doesn't name the entries as its cause.

**Limit.** The readers may be too few to convict. They can fail an answer, and the gateway then shuns the host, but its suspension takes probes or other gateways' queries.
