# Invitations admitted people after they were revoked or used

Status: fixed

Found by an independent tester, a model, whose part was the operator's tools. A reviewer, a model, traced the common cause.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `revoked_links_still_admit` | `revoke-links` missed a host's links once its owner ran a relay | It took the first folder, and a revocation was one node's | A revocation voids the offers of all its operator's nodes, and the command tries every folder |
| `link_for_a_card_cannot_be_revoked` | A link for a card outlived a revocation, and never expired | An `Invite` has no date | A card or id gets a dated `Offer` for the node's own key. Any revocation voids an `Invite` |
| `first_user_of_a_link_is_no_member` | A host that started outside its hours lost its link to a second user | Only a `Join` spent a link | The command submits its `Redeem`, and waits. The ledger takes the quota, and keeps the link for that node |
| `lapsed_link_stops_a_joined_host` | An expired link in its command stopped a host that had served | Any lapse was an error | A node that has run is warned, and starts |
| K101, its `invite` | `invite` picked a relay with no quota | It took the first folder | It tries each folder of that network, and names the one that signed |

**Tests.** Six of `tests/ledger/test_invitation_links.py`. On real processes, `test_a_link_is_spent_by_the_first_command_that_takes_it` and
`test_one_with_a_host_and_a_relay_invites_from_either_and_revokes_for_both`.

**Choices.** A kept link at first counted as used, and outlasted any expiry or revocation. That was [a mistake](kept-links-were-spent-too-soon-and-for-good.md). It doesn't outlast its inviter's drop or expulsion. We first meant to keep it under its key and node.
An inviter could then have paid for a small offer, and brought a larger one for the same key. So it is kept under a digest of all its terms.

**Cost.** A first start with a link waits about three blocks. If that folder is then deleted, the link is spent. An invitation for a card now expires. While the ledger is halted or out of reach,
no link can be kept: the node starts, and says that anyone can still use it.

**A dead link could also vouch.** Relays hear a stranger's proof of a lost branch if it has an invitation, and never asked whether that had lapsed. So anyone who had seen a link could take the member's part in K55.
A link that another node has used, or that is revoked, no longer counts. One that has only expired does, since the lost blocks may have spent it in time, and a lost verdict is worse than a halt.
The test is `test_a_link_vouches_for_no_one_once_another_has_used_it_or_it_is_revoked`.
