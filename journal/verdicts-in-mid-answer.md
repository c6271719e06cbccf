# Verdicts in mid-answer, and leases after a stall

*Lazy following has been [replaced](reading-the-roster.md). The rules for completing an answer stand.*

Two faults had one cause. A gateway [follows lazily](following-the-ledger.md): it fetches heads every 8 s, and checks them
only when a query begins. We had reasoned about that as if a query were an instant.

## A dropped host's answer completed

A gateway with one user completed a wrong answer 54 s after its host was dropped. The verdict lay in its memory, unapplied. Every
test of the rule used a busy gateway, where other queries applied it. A host that was only suspended for wrong answers did not count at all.

| Option | Why not, or why |
|---|---|
| Take every block while a query is open | Four pairings of 1.6 ms for an answer of 8 s, and four times the polls (computed) |
| Check the waiting heads at completion | One more pairing for most queries, and wrong text flows until the end |
| **Read each head's changes on arrival, and check at once only those that discredit a host** | Nothing extra in ordinary life. A forger can force checks, and is then asked last. |

On real processes the same answers now fail 8 s after the verdict.

That doesn't help if the entries withhold the head, so completion also needs a certified head under 28 s old. A plain lease, 20 s, would fail the
answers that began just before a stall took it away, and 30 s leaves no room for the clocks' tolerance. A whole answer waits 10 s for such a head.
The price is that a long answer can now fail in an outage of the ledger, where it used to complete.

A part that a juror had passed used to survive its host's ban. That pass can rest on one colluder, so the exception went.

**Suspensions.** Counting every suspension would fail a right answer whose first host had stalled, and was then suspended for silence. `Verdict` is hashed
into a chain and can't gain a field, so its reason decides. Only the words for silence excuse a host, so a new kind of ban fails closed.

## Refusals for 80 s after the ledger had resumed

On eighty machines, 1,600 queries got `no_committee_majority` from 10 to 80 s after a stall had ended. We first suspected the relays' room for
nonces, with 40,000 gateways asking at once. The length gave it away. A gap of over one lease between two heads looks like a clock that was set, and ends
every anchor. A lazy gateway noticed that only when it applied the head, which its next query made it do. A new anchor takes two blocks, and a query waits 3 s.
Heads wait for 120 s at most, and the stall took the first 30 or 40 of those.

A head that ends the anchor is now applied on arrival. A simulated follower had no lease 10 s after a stall of 30 s, and now has. We have not
repeated the large run.
