# A resting host is told no secret

**Found** by the model that built [private networks](../private-networks.md), by reading. It is open.

**How it shows.** A volunteer hosts at night, and the founders vote for `private` at noon. That volunteer's gateway is refused until the host's hours begin,
unless they run a relay too, or ask another member for a link.

**Cause.** A resting host's links are anonymous, so that its doors count it as away. Relays tell the secret only to a peer that has proved its id, and is on the roster.
After four epochs of rest it isn't even listed.

**A fix** would have the host prove its id on an anonymous link, and the relay ask its ledger's process whether that id is an absent member's. That is a second way
to get the secret, for a wait that comes once for each vote.

**Test.** `tests/overlay/test_private_networks.py::test_a_resting_host_is_told_the_secret_for_its_owners_gateway`
