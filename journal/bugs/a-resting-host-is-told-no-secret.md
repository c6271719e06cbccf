# A resting host is told no secret

**Found** by the model that built [private networks](../private-networks.md), by reading. It is fixed.

**How it shows.** A volunteer hosts at night, and the founders vote for `private` at noon. That volunteer's gateway was refused until the host's hours began,
unless they ran a relay too, or asked another member for a link.

**Cause.** A resting host's links are anonymous, so that its doors count it as away. Relays told the secret only to a peer that had proved its id, and was on the roster.
After four epochs of rest it isn't even listed.

**Fix.** A resting host that lacks the secret dials under its id until it has it. It does so only once the roster has it as away, or its doors would count it as present.
A relay asks its ledger about a peer that no roster lists, once for each link and secret. No message is new.

**Test.** `tests/overlay/test_private_networks.py::test_a_resting_host_is_told_the_secret_for_its_owners_gateway`
