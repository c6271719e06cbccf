# How 40,000 gateways follow the ledger

*Its sizes and keys' lives have been [replaced](following.md), and so has [lazy checking](reading-the-roster.md). The code, scripts and commands named here are those of commit `707f28b`.*

**Problem.** Every gateway needs a roster that is provably under 20 s old, without a right clock, from three relays of which
any may lie. One certificate costs 1.6 ms to check. Checking every block would take 40,000 gateways 32 cores, which is more than
the whole overlay's budget of 20.

## Freshness

A fresh nonce for every renewal is the simplest proof, but puts 5,000 nonces a second through the relays and makes every
renewal wait for a block. One nonce an hour ties ledger time to the local clock, and after that a head's own time is enough.
That rests on voters refusing a block whose time is 2 s off *either* way, since a back-dated nonce block stretches every later lease.

Two cheaper rules both fail in the simulator: counting from a head's arrival (`lease-from-arrival`, seed 0) and reading the wall
clock (`lease-by-wall-clock`, seed 5).

## Work

Followers pull, because a relay that pushes can also fall silent unnoticed, and because asking the relays in turn makes a
dripping one cost a single round trip. Heads are hash-chained, so one certificate covers all since the last.

| A follower checks | Pairing checks in 4 minutes |
|---|---|
| every block | 120 |
| each reply, about every 8 s (hosts) | about 30 |
| when the roster is needed, or every two minutes (gateways) | about 2 |

`leased()` at first only reported, and callers had to `refresh()` before it, since one that had just read a host from the roster
would otherwise act on the old record with a new lease. That had two costs. A gateway had to check while half its lease was still
left, to cover the query. And a stream that outlived the rest could open no new path. Now `leased()` applies what waits, and the
one place where shares leave reads the host after asking. Watchers hear on the next turn of the loop, so no caller is re-entered.
Checks fell from 0.8 a query to 0.56, for a user who asks once in 20 s.

## Why it wasn't lazy at the peak

[The peak's profile](the-peak.md) had following at 40% of gateways' CPU, most of it on arrival. We suspected false "stale key"
faults. A model without any (`python -m experiments.ledger_scale 3000 --liar`) showed that the follower's own rules were enough:

- One forgery made it check every reply, from all three relays, for an hour. With 15% lying, 39% of gateways have such an entry.
- A stale reply forced a check, and so did the first silence.

One liar raised checks from 0.79 a query to 1.38. Now only the forger's replies are checked at once, and it is asked last. With a
liar the figure is 0.55. We first passed over silent and stale relays too. That saved only a request, needed more state, and left
the test bed's liars almost no one to lie to.

The roster was saved every four minutes so that a restart would fall within the blocks that relays keep. But the usual restart
comes hours later and fetches a snapshot anyway, while it waits for its nonce. It is now saved hourly. A log of changes would have
kept both, at the price of a second format and an fsync.

## Ten times the peak

Each follower applied each node's new key each epoch, so the cost of a query grew with the network.

| Gateways' CPU a query at 30,000 hosts | ms | Received, KB/s |
|---|---|---|
| As it was, with a key each epoch | 32 | 3.5 |
| Hourly saves, doors sent alone, and no change to the hosts' ring for a key or door | 6.4 | 2.4 |
| And a key lasts nine epochs | 2.6 | 0.5 |

A key's life follows the roster's size, so that small networks keep ten minutes and the rate of new keys stays under seven a second.
The price is that a stolen key opens up to two hours of recorded shares, and that a door remembers as many replays, about 10 MB.

Presence is still renewed each epoch, or dead hosts and doors would stay listed for hours. A renewal that keeps its key changes no
roster, so it has no receipt. It goes out seven times, and one that is lost all the same is covered by the next.

Not built: packed keys, applied in one step, would keep the bandwidth and put a decode on every look-up. Keys fetched on demand would
tell an entry which host a user wants. What still grows is doors, at eight changes a second from rotation and four from churn.

## What went wrong

- A relay's first snapshot pruned every block up to it. A member one block behind could get neither that block nor the snapshot,
  which no head vouched for yet. It stalled 56 of the simulator's first 600 schedules, and no ordinary run.
- Any advance cancelled a leap, so one relay dripping old heads could keep a returning follower from ever finishing one. The
  reverse was as bad: one relay could start a leap that no other would finish, and the follower stopped following.
- Requests went round the links in one shared turn. A stuck leap sends three requests a round and a gateway has three links, so
  each request met the same relay for ever. Each kind of message now has its own turn.
- Verdicts were stored after their block. A power cut between the two, on every relay, would have left them in no list. They
  now go first.

## Checkpoints

Hand-overs are kept for good, with voting keys numbered once, because listing 151 keys each time is 7 KB an epoch, or 380 MB a
year. Numbered, it is under 50 MB. A year of them still takes a newcomer 52,000 checks, so a follower starts from its join
file's checkpoint. A relay doesn't: if relays skipped the chain, in time none could show it to a node that has been away.
