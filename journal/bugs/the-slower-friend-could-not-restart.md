# The slower of two friends with one link could not restart

Status: fixed

A tester, a model, found it on real processes, by starting two hosts with one invitation link at once.

**How it showed.** The slower served as an uninvited host. Started again with the same command, it ended with "this invitation link has been used already".
On a network that takes only invited hosts, it said for ever that it could wait for a place in a later epoch.

**Cause.** Every start asked relays about the link, and went on only for a member or a good link. So a member's restart rested on their word too: relays on old disks,
which lack its join, would have kept out a witness whose link had expired (by reading). And `status` took any invitation in the folder for a good one.

**Fix.** A folder that already holds the link's invitation asks nobody. An unlisted node that needs its invitation names the ways in which one fails, and the command that mends it.

**Found with it.** A folder remembered having no invitation after it was given one. So a friend whom no relay answered at its first start would have run uninvited until its next.
The fix above made every first start do so, which `test_a_link_makes_one_member_host_and_then_says_why_it_does_not` caught.

**Tests.** `tests/cli/test_invitation_links.py::test_the_slower_of_two_friends_starts_again_with_its_command`, and
`tests/node/test_condition.py::test_a_host_that_a_restricted_network_does_not_list_is_not_told_to_wait_for_a_place`.
