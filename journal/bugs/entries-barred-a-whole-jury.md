# A host was served though no juror could read that gateway's prompts

Status: fixed

Found by reading, after `cheat_is_served_with_no_juror_who_may_read_among_seven_people` had shown it for few people. We showed it in simulated time, and have no script.

**How it showed.** Thirty people ran relays and six of them hosts. A gateway whose entries were run by five of the six completed plain answers from the sixth, which no juror could ever check. That breaks promise 5.

**Cause.** `hindrance` counts a jury's voters, and knows nothing of one gateway. Readers were counted only for held answers and hosts on probation.

**Fix.** Where entries' operators never read, a gateway uses a host only if over two fifths of its jury may, which is the lowest bar that the court has. Otherwise it refuses as `no_jury`.
[Its choice of entries](tool_calls_fail_at_random_with_thirty_relays_and_six_hosts.md) makes that rare. Small networks are unchanged: there each query has other readers.

**Test.** `test_no_host_is_used_whose_jury_the_named_entries_keep_from_reading` in `tests/overlay/test_few_people.py`.

**Cost.** A user who names such entries, or is on standbys, or whose readers are away at night, is refused plain queries too. The refusal doesn't name the entries as its cause.
