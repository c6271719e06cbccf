# Sending less, resting, and the epoch's turn

**Problem.** Every gateway fetches every change, so following costs gateways times hosts. At 30,000 hosts that is more of a relay's traffic than the queries are (computed).
A follower kept every admission for good, and an epoch's turn held every relay for about a second.

Figures are single runs of [following.py](../experiments/following.py): a real chain, feed and follower in virtual time, with 10% churn an hour, over three epochs after six.
They leave out the bulletin, TCP's headers, certificates' pairings, the garbage collector and the disk. Times are CPU times on a busy 2.1 GHz machine. "Before" is `879b1a1d`.

## Bytes

Each row is one change, and they don't overlap. The figures are MB a day.

| Part | Change | 3,000 hosts | 30,000 hosts |
|---|---|---|---|
| Records | Only the fields that differ. A guest's tree is its inviter's | 6.3 to 1.4 | 67.2 to 14.4 |
| Doors | Only the door that is swapped | 2.3 to 1.0 | 28.1 to 12.3 |
| Epochs | Seats by number, and only the jurors who come or go | 3.3 to 0.1 | 16.2 to 0.3 |
| Admissions | Two counts, since the rest follows | 0.7 to 0.03 | 7.6 to 0.3 |
| Sealing keys | They last up to an hour from 500 nodes on | 18.8 to 3.4 | 24.1, at 90 minutes as before |
| Heads | Nothing that follows from the head before | 9.8 to 7.7 | 11.7 to 9.2 |
| Calls and departures | | 0.3 | 2.9 |
| **All** | | **41.4 to 13.9** | **157.7 to 63.5** |

A short form is used only if it expands to its change, so a new field or rule costs bytes and never breaks a follower. Bans stay whole, since a lazy follower must spot one
before it has applied the blocks before it. Networks of up to 500 nodes keep ten-minute keys, which cost them at most 3 MB.

Heads are now over half of the peak's bytes: three digests a block, and a certificate a poll. Hashing the three into one would save 3 MB (computed). It is not built, since
leases and receipts need whole heads. Fetching records on demand would name a host to an entry.

## Resting

After an hour without use, a gateway that is ready stops following. Its next query waits for a new lease, and its grace begins only then, or after 12 s without progress.
On real processes, with six hosts, a query of three tokens took 1.1 s in all after a rest of 79 s. A rest of over an hour also needs a new anchor, which takes up to two blocks.

The hard part was `/health`.

| Option | Why not |
|---|---|
| A look wakes the gateway | Entries would see when its owner looks, and a monitor would keep it awake |
| 503 while resting | A client that waits for 200 would never send the query that wakes it |
| 200 while resting | False during a halt |
| Waking at once in an outage | Every gateway would fetch a snapshot from relays that are in trouble |
| **Ask an entry every 5 s whether the network serves** | Chosen. It costs about 0.5 MB a day (computed) |

That word gives no lease. Lying entries can make `/health` wrong if they are half of those linked, and any one can wake the gateway. A gateway also wakes when the models change, or a new one would be refused as unknown,
when it has no link left, and after 90 to 120 s [without assurance](bugs/one-entry-decides-a-resting-gateways-health.md).

**Cost.** `/health` shows a halt after up to 35 s, where it took 20 (computed). It doesn't show a cause that is the gateway's own, such as `members_only` with no member left.
A resting gateway holds no new receipts, so it is a weaker witness. Restarts count only hosts, which never rest. Like a restarted gateway, it misses the convictions that would have raised its audit rate.

## The disk

Verdicts took 1.1 MB a day among 3,000 hosts, and 11 among 30,000. A follower now keeps the newest 5,000, every ban and unseating, and one for each receipt.
Without the last kind, a host would take all its old receipts for ends of lost branches, and they would crowd out a true one. So the disk still grows by about 0.1 MB a day,
with hand-overs, and not with the roster.

**Cost.** Reading from the first verdict needs relays again, as on a new node, and the first page comes only when all have been fetched. They then stay for an hour after the last read.

## The turn

| At 30,000 hosts, median and longest in ms | A seat | A relay without one |
|---|---|---|
| Before | 875, 1,003 | 781, 1,151 |
| Short changes | 894, 1,053 | 856, 1,186 |
| One pass over the hosts, and unlisting by a sweep | 553, 648 | 76, 81 |
| Pools recounted by difference, and a quadratic sum over trees gone | 278, 355 | 32, 40 |
| An index in place of that pass, and like trees counted together | **190, 244** | **29, 36** |
| The same, in a second run | 252, 267 | 38, 40 |
| Beside it: a snapshot's block | 180, 202 | 172, 193 |
| ... and any other | 29, 165 | 5, 38 |

The aim was 0.2 s for every block, and a seat misses it at the turn, and at times with a snapshot, which took up to 222 ms. Among 3,000 hosts its turn fell from 65 ms to 18.

Seating the committee once, and not walking the relays unless one is to expire, took the plan of one saved turn from 131 to 113 ms, with the same result. That whole block then took 116 to 184 ms.
But the meter, on a machine with three busy processes a core, still gave 252 and 258 ms for a turn, and 234 and 261 for a snapshot. So the aim is not shown to be met.

We meant to sweep all of the turn's work. But lots must be drawn in the block that reveals the seed, or a member could choose whom to invite after seeing it, and pools must be frozen from
those who are there. So the turn still acts, by the same rules, on the hosts that an index shows as unsteady. Only unlisting is swept, 512 nodes a block, which walks each door's list once a block.
That also brought the turn's effects under 512 KiB, so relays without a seat no longer run it. The crowd at a peak is now one list, where a growing network rewrote every new juror's account.

**What still grows.** Freezing the candidates reads each member's account, and a snapshot encodes everything. A turn that falls on a snapshot's block pays for both. The turn's other work follows the unsteady hosts,
who include absent members and young keys. Many of those, several models, and a mass expiry were not measured. One swap of a door still copies that door's list.

`status` took 0.31 s to work out whom 3,000 hosts can lose. It takes 0.03 s, since it counts fleets once and tries the committee's own limit first.
