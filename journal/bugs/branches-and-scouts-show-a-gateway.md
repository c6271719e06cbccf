# Branches link requests, and scouts show an address

Status: no fix is possible

K33, known from the threat model. It has no script. Each half is the mechanism of another promise, and can go only with it.

**A host links one gateway's requests that begin alike.** They get one salt and one host, which is how an edited question or a batch [is read once](../branches-of-a-conversation.md). Any hit on text that isn't shared tells the host that
the two requests are one user's, so the link goes only with the hit. It takes 256 tokens of the user's own text in common, which would link them at any host that saw both. `private_cache` turns it off.

**A gateway without a lease dials random relays.** Cut off from its twelve entries and spares among 32 relays, one dialled 15 others within a minute. They learn that the address uses Hearthnet, and carry no query. Without this, a gateway whose
entries have all left could never learn of others, which is [the bug of dead entries](dead_entries_are_kept.md), and it can't tell that from being cut off from them. `entries` turns it off, and `proxy` hides the address. Since 0.5.0 it dials them in [its secret order](../one-rule-for-paths.md#scouts), so a second cut-off shows no more.

That half is K46 in the list of 0.5.0. Commands [no longer add to it](status_goes_round_the_proxy_beside_a_host.md).

We tried waiting five minutes before any scout. That only puts the leak off, and 8 of 58 tests of entries and scouts failed: a gateway that was cut off from its entries no longer followed the ledger,
and a host whose doors had moved didn't find them in time. We took it out.

**Tests.** Expected to fail, in `tests/lab/test_known_leaks.py`: `test_a_host_cannot_link_two_requests_that_begin_alike` and `test_a_gateway_that_is_cut_off_from_its_entries_dials_no_other_relay`.
