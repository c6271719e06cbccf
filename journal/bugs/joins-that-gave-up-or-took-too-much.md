# Joins that gave up too soon, or took too much

Status: fixed

Testers, who were models, gave these three as leads from reading the code. They have no script.

**A deleted join file stopped a node that had joined.** The guides leave `--join FILE` in the start command, so a tidied folder of downloads kept the node from
restarting. A file is now treated as an address was: if it has worked here before, the node starts from its folder and says so. Any other name is
still an error, since it may be meant for another network. The test is `test_a_member_starts_without_its_join_file_only_if_that_has_worked`.

**A short link had 21 s for every hand-over since the genesis.** Each try began anew, so an old network on a slow link could never be joined that way.
Every command that needs a lease now goes on while hand-overs or a snapshot keep coming, for up to 15 minutes, and says why it waits.
The test, `test_a_short_link_is_followed_for_as_long_as_the_hand_overs_keep_coming`, imitates the slow history. We ran no network that old.

**In a halt, a relay was restored from whatever had arrived.** That could be the bare genesis with a snapshot still to come, or one of two branches.
`network share` refused both, and the short link now asks the same function. The test is
`test_no_relay_is_restored_from_a_halt_that_is_not_yet_reached_or_has_two_branches`.
