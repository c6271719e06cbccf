# Four people with two hosts each were refused everything

Status: fixed

Script: `one_of_five_with_two_hosts_closes_the_network`. Found by an independent tester of this release's fixes, a model. 0.3.0 doesn't have it.

**How it showed.** Five people each ran a relay and two hosts. One stopped their hosts, and every query got `no_jury`. So did a network of four such people that
upgraded from 0.3.0.

**Cause.** [The fix for choosy cheats](choosy_cheat_outlives_six_people_with_one_away.md) served a host only if the jurors who may read one query could suspend it.
Two carriers barred four of six voters. The rule excused that only where each person had one host.

**Fix.** We undid that part. A host is served if its voters could suspend it, whoever carries a query. A wider excuse would have covered just the cases
that the condition was there to refuse.

**Test.** `test_whoever_leaves_a_host_is_served_while_a_quorum_can_vote_and_the_night_is_not_too_deep`, which failed on its fourth town.

**Cost.** Such a network can serve a choosy cheat for longer. The page of that fix has what is left of it.
