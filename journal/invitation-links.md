# Invitation links

**Problem.** To bring a friend in took three steps and two files: the friend made a card, the member signed it, and the friend joined with the reply.
A member should be able to send one link, before the friend has a key.

**Decision.** A link holds a fresh key, and the member's signed `Offer` of it. The friend's machine signs its own node's id with that key, and its `Join` carries both signatures.
The ledger spends the member's quota as for any invitation, and notes the key as used.

## Options

These were weighed by argument. Only the last was built.

| Option | Outcome |
|---|---|
| A password whose digest the member signs | The relay that first sees the `Join` could use it for a node of its own |
| The link holds the new node's own key | The member would know that key, and could sign answers that convict the friend |
| Open links are listed on the roster | Each could be revoked by itself. But every gateway would download them: 450 colluders who renew 16 links an epoch would cost it about 110 MB a day (computed), against a budget of 15 |
| **The ledger learns of a link only when it is used** | Making one costs nothing, and the state grows by 32 bytes a member |

So a revocation can't name a link without letting a member fill the state. It voids all of that node's unused links, which takes one number, and also works when the link's text is lost.
My first rule stored the revocation's own time. A member could then have sent one for every millisecond. It now stores its block's time, so there is at most one a block.

## What a newcomer is told

No roster shows a link's fate, so `--join` asks up to 16 relays, and believes most of those that answer. A folder that has taken the link asks no more, since `--join` may stay in its command.
If two friends pass that check at once, the slower runs as an uninvited host, and its `status` says so. Where only invited hosts are taken it waits, and says why.
At first [every start asked](bugs/the-slower-friend-could-not-restart.md).

## Witnesses

A host that joined in a block that was lost proves its standing with its invitation. A link's counts there even if it has lapsed, or a branch could silence the witness of its
own loss by revoking it. Whoever finds an old link so gains what any member has: with the keys of two thirds of an earlier committee, it can stop the ledger.
