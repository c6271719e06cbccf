# Keeping decrees

**Problem.** [Witnesses](witnesses.md) guarded verdicts, and [not decrees](bugs/rollback_undoes_a_decree_that_every_host_saw.md) or revocations of links. These need the same three things: hosts that remember them, a way for a late witness to prove their loss, and a count for `recover`.

Only the last option was built. The figures are computed.

| Option | Trouble |
|---|---|
| Followers save every head | A write every 8 s on every gateway, and it helps no late witness |
| They save a head for each decree | It holds restarted relays, but helps no late witness |
| Heads name a hash chain of decrees | Relays must keep that chain for good, and fetch it after a snapshot: a second list beside the verdicts, with its own messages |
| Every decree and revocation hands over | Any member can revoke in every block. That is 43,200 hand-overs a day, each a pairing for every newcomer |
| **Every decree hands over, and revocations at most once an epoch. Heads count both** | See below |

A hand-over to the same committee needs nothing new. Every node keeps it, later heads name it, and a host that skipped it fetches it. So a late witness is heard at any age, as for a change of committee.

A follower saves a head whenever the count rises, so a revocation holds restarted relays at once. If there was a hand-over within the last epoch, the revocation's own waits for the rest of that time. Relays that are rolled back meanwhile, and resume on
hosts that never saw it, are not stopped by a late witness.

**Cost.** Under 1 KB on each node and a pairing for each newcomer, for each decree. A head grows by two bytes or more. One with no decrees hashes as under 0.5.0.

**What went wrong.** An `expel` first counted twice, as a decree and as its verdict, so one ban took `--forfeit 2`. It now counts as its verdict.
