# Four conditions that name another cause

Status: fixed

This is K36, known from [the project's own journal](../one-condition.md) and from earlier testers, who are models.

**A slow snapshot read as a halt.** Only gateways and hosts asked whether a snapshot was coming in. A relay's ledger process now tells it too, and
commands ask. The tests are `test_a_relay_that_is_fetching_a_snapshot_tells_of_no_halt` and the one after it.

**An altered genesis read as cut off.** An edit in the folder was caught already. A bare genesis that was altered before `--join` is another
network's, whose relays happen to answer. On a young network that read as a halt. A follower that has never had a block now notes that a relay sent
ones which don't follow from its genesis, and says so. A lying relay can cause the same words until the first true block, so they say "probably". A
relay learns it from `doctor`, and not on its own page. The test is `test_a_node_whose_genesis_was_altered_before_it_joined_says_so`.

**`/health` ignored `members_only`.** We found that fixed, with the test
`test_a_gateway_for_members_only_is_not_ready_while_only_uninvited_hosts_serve`.

**An expelled relay whose operator is no founder** was told of three possible causes, and not which, since the roster recorded only founders'
expulsions. It now records all, at 32 bytes a decree. The founders' own list would have been simpler, but it is hashed into the committee, so each
expulsion would have been a hand-over, and would have made earlier recoveries look like another founders' work. The test is
`test_an_expelled_relay_whose_operator_is_no_founder_is_told_so`. [The upgrade adds earlier expulsions](earlier-expulsions-were-unknown.md). A new relay whose operator's host a jury
dropped still gets the list of causes, which names a ban.
