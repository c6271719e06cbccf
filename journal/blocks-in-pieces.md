# Blocks in pieces

**Problem.** A leader sent its whole block to every seat, and each seat sent the block's effects to 19 other relays. At
30,000 hosts a block has 30 to 80 KB, so a leader had 8 MB to send within the 2 s in which its date is valid. A study in
virtual time, with 31 seats standing for 151, showed what that does on home uplinks:

| Every relay's uplink | Blocks a minute, of 30 |
|---|---|
| 3,000 hosts, 10 Mbit/s; 5 | 30; 13 |
| 30,000 hosts, 10 Mbit/s; 20; 30; 42 | 0; 10; 15; 30 |
| ... with blocks cut to 20 KB, 10 Mbit/s | 5 |

## The design

The leader codes the body, and each seat passes on one piece, as in DispersedSimplex. It differs from that paper in
four ways, all because our seats run a block before they vote:

- **A notarization proves that whole blocks are held,** not pieces. So the threshold serves only liveness, and can be
  three quarters of a quorum, where the paper's is half of one. A seat uploads two bodies and not three.
- **No one encodes again to check the leader.** Votes are on the head, and a body must give the head when it is run.
  Wrong coding is then no worse than two proposals, which Simplex already survives.
- **The root needs no signature.** Each seat gets its own piece over the leader's link, and takes only pieces of that
  tree. The price is that a seat which the leader can't reach doesn't vote, as before.
- **The date is judged when the head arrives,** which binds the body. So the second trip takes none of the 2 s.

A body whose copies for all seats fit in 128 KB is one piece, which needs no passing on. A club's blocks therefore take
the trips that they did. Above 256 seats, GF(256) runs out, and seats share pieces.

Each seat sends first to the seat after it. In one order for all, the last seats would get everything last.

## Results

`experiments/scale/spread.py` runs every relay's real ledger in virtual time, with padded blocks of 36 to 84 KB at
30,000 hosts. It charges each uplink for all messages, their headers, followers and CPU time. 15% of the relays garble
pieces, feed no one and vote only for each other. A run lasts one or two minutes. Its seed is not one that we debugged on.

| Hosts, Mbit/s | Relays, seats | Design | Blocks a minute | Longest gap, s | Slowest ban, s | A seat's Mbit/s |
|---|---|---|---|---|---|---|
| 3,000, 3 | 300, 151 | Whole proposals | 0 | | | |
| | | Hashes | 30.0 | 2.5 | 10 | 0.12 |
| | | **Pieces**, three runs | 30.0, 30.0, 29 | 2.1, 2.1, 3.6 | 8, 10, 10 | 0.36 |
| 30,000, 10 | 755, 151 | Hashes | 0 | | | |
| | 3,000, 253 | **Pieces**, two runs | 30, 30.0 | 2.2, 2.2 | 18.5, 10 | 2.2, 2.3 |
| | 3,000, 151 | ... with two turns of an epoch | 26.7 | 6.3 | [Unfinished](#the-ban-that-never-began) | |
| | 620, 31 | Pieces, and seats feed all | 21.7 | 4.4 | Over 100 | 4.9 |
| | | **Pieces**, and levels | 29.9 | 2.3 | 8.5 | 1.7 |
| | | ... and colluders never propose | **27.2** | 4.3 | 8.5 | 1.6 |
| | | ... or propose the largest junk | **27.2** | 4.3 | 12 | 1.9 |

No lease lapsed where blocks were made. With 253 seats, each sends 209 KB of pieces a block, 327 of pages to other
relays, 20 of acknowledgements, and under 3 of votes, certificates and heartbeats. A relay has a block 1.4 s after its
date, or 2.1 at p99, and its offers must leave by about 1.9 s. That is the next limit, and the effects' size sets it.
A turn costs under two blocks, of an epoch's 300.

**Hashes win at the peak, and fail at ten times.** That design is only modelled, by its bytes: each relay offers to
every seat, and a proposal has 8 bytes for each item. The leader still sends the committee times that, which is 1.1 MB
for 900 items and 151 seats. And colluders can show their items to the leader alone, who must then send them whole. With
15% of the items so, it is 3 MB.

**Colluders who waste their turns cost more than the target allows.** Each such turn takes 2.1 s, so 15% of them leave
about 26 blocks a minute. Making up the time would need blocks under 2 s apart, and offers have no room for that.
Two cures were computed, and not built. For 29 a minute, a silent leader would have to be given up within 0.4 s, which is less than an honest
one needs on a slow link. And if a leader that failed lost its turns for the epoch, each would still waste one: 27.9 a minute with 151 seats, and 27.3 with 253.
A longer memory would put it in the ledger's state, where colluders who withhold votes could use it against honest leaders.

`experiments/scale/seats.py` runs real seats on any number of machines. In a rehearsal on four crowded cores, 13 seats
on 3 Mbit/s made 29.5 blocks a minute for 6,000 hosts, over 40 s. All held leases 7.1 s after a restart. While the crowd
listed 1,000 texts a block, gaps reached 9 s. [151 seats](large-runs.md#seats-on-capped-uplinks) made 28.9.

## What went wrong on the way

**Levels alone fed nobody.** In the first full run, seats still sent 755 KB a block, and leases lapsed. A relay kept its
feeder only if the lease said that the block was under 2 s old. But a lease overstates age by the wait of its nonce, so
a block arrives looking 2 s old however fast it came. Relays thus drew anew, asked every second, and reached the seats
before their feeders answered. With one level that had cost nothing, so no one had seen it. They now go by the clock,
within what the lease allows, and wait a whole interval. With 31 seats and 620 relays, that alone took a seat's pages
from 817 KB a block to 323, and the pace from 27 a minute to 30.

For the same reason each seat still asks another for every block, and gets it. That is a fifth of its pages. Waiting
longer would also delay the offers to later leaders after an outage, so we left it.

**Passing on is an amplifier.** We first limited a body to 768 KB, the most that the largest network could need. A
colluding leader could then have every seat upload 1.5 MB of junk. On 3 Mbit/s that gave 18 blocks a minute, with gaps
of 13 s. The limit now follows the roster: 24 a minute, and 7.6 s. Remembering such leaders would not help, since a
block of that size can be valid.

**The first runs measured their own start.** Opening blocks come four times as fast, and we padded each in full. That
filled the uplinks, heartbeats reported slow links for a minute, and seats voted all to all: 28 blocks a minute. The
same run never finished a ban, whose findings we had all handed to one relay, with a share of 350 bytes a block.

**A finding that is sent once can be lost at a turn.** In the run with turns, a ban never came. A small run showed the
same: one finding never reached a block, most likely because its relays were still in the last epoch and dropped it.
Real jurors send theirs three times. With that, the small run's bans took 12 s at most. But that was not the
cause in the large one: see [below](#the-ban-that-never-began).

## The code

`net/erasure.py` was a code for two shares, and is now Lagrange's interpolation for any number. The
[libraries](other-peoples-machines.md#the-erasure-code) would be a dependency of every gateway, for the seats' sake.

| Milliseconds to code, and to rebuild, on a crowded machine | 6 KB | 57 KB | 470 KB |
|---|---|---|---|
| 75 of 151 | 7, 3 | 22, 9 | 123, 73 |
| 126 of 253 | 18, 8 | 42, 24 | 444, 196 |

A request's three shares now take 33 µs at 2 KB where they took 11, and 5.2 ms at 500 KB where they took 1.6. A gateway
spends 22 ms on a query.

## Running a block

With the sorted slots, `stage.py` runs and commits a block of 30,000 hosts in 98 ms at the median, 140 at p90 and 161 at
p99, on a crowded machine. The slow ones are in the half of an epoch when hosts renew. In a profile of those, wishes take
31%, signatures 24%, renewals 13% and the commit 11%. Each pair of a text's slots is ranked twice, which is the next
thing to mend. The block that turns an epoch takes 0.5 s, and has 238 KB of effects.

## Checks

The story `ledger-sabotage` has a third of the seats lead with two blocks, false heads, pieces of no one body or of the
wrong size, and none. Their own pieces come first, and are junk, another seat's, or cut. Every honest leader's block must
still get every honest vote. It catches four new mutants. The other stories can cut all blocks into pieces, so twins, lost
disks and recoveries meet the new path too. We first had them do so in every second hundred of seeds. That replaced seed
196, which shows the mutant `lost-disks-vouch`, and no other of 2,000 did. So it is an option now.

## A second reading

A model that wrote none of this tested it.

**Late offers were lost for ever.** An offer names the next height, and a relay that gets each block too late for
that just offered again, as late. Pieces and levels add two trips. In a simulation of 50 relays, the second level got
no finding into a block from 0.27 s a trip, and no lease after a restart. Before, that began near 0.36 s. Seats met the
same after a halt, when blocks follow each other at once: a far one had no lease until the twelve opening blocks were
over. That fits the 16 late seats of [the large run](large-runs.md), which was not repeated.

Now a relay whose first offer of a height missed its block also offers to the first leader of the height after next.
That goes by the outcome, so it needs no clock, and costs such a relay a third more offers. The leader discards what
the block between took, which would count as duds.

| Seconds a trip | 0.2 | 0.27 | 0.5 | 1 | 2 |
|---|---|---|---|---|---|
| Seconds to a ban through the second level, one run each | 1.6 | Over 30 | Over 30 | Over 30 | |
| ... now | 1.6 | 6.0 | 9.2 | 15.3 | 19.2 |

At 2 s, one of two restarted relays still had no lease after 30 s.

**Seats passed on pieces of views that they had left.** So a leader could let its turn pass, and then fill every uplink
as the next one proposed. They no longer do.

**One ban still didn't finish** in `spread.py --seats 151 --epoch 60 --seconds 90`, with repeated findings, and with
or without the later offers. Those runs made 26.5 and 26.1 blocks a minute. Two runs with 100 and 120 relays and one turn
finished theirs within 15 s. The script may be at fault: it hands in exactly as many findings as the bar, from jurors that it
also accuses, and a small test showed that one juror's ban then voids the next. That guess [was wrong](#the-ban-that-never-began).

**What held.** Any two of a request's 16 shares rebuild it, 8,640 damaged or mislabelled pairs were refused, and no share
of a payload of zeros showed a bias in its bytes. On real processes, one run each, with only the ledger's lane:

| | Blocks a minute: whole, pieces | A block's median age, ms | Longest gap, s |
|---|---|---|---|
| A club of 5 | 30.0, 30.0 | 63, 53 | 2.0, 2.0 |
| 13 seats, blocks of 100 KB, 33 kills and pauses of up to 4 at once | 28.4, 28.5 | 169, 186 | 3.0, 5.1 |

No two seats disagreed on a block, and all ended with a lease.

## The ban that never began

We had blamed the epochs' turns twice, since only the run with turns showed it. Then we traced each finding, and the roster at each block, in two runs: one with the bar's jurors, and one with all.
Both showed the same in their first minute. **No finding was ever made.** The script reports only its slowest ban, so "one" was a misreading.

| Seconds | What happened |
|---|---|
| 2 to 27 | No block came after the first, which is longer than a lease |
| 27 | As after any halt, the ledger called a sample of the jurors |
| 53 | The script's hosts answer no calls, so all 40 were withdrawn, and the network closed |
| 55.5 | The script accused a host, whose jury was empty |

So promise 4 held: there was no verdict, and a closed network serves no one. The script's hosts now answer calls, and it stops if the network is closed.

**The halt was the product's.** A relay that has had no block since its start took itself for lost, and asked several seats at once, whatever its level. When 3,000 start together, all are lost.
Each seat sent 15.6 MB of the first block in three seconds, its votes waited behind that, and the waiting relays asked again. A lost relay now asks the level above three times, as any other does, unless its checkpoint names newer relays.
If all three are gone, that costs it 3 s. A real uplink is shared among links, where the script's is one queue, so real seats may have suffered less. No real network of that size has run.

| `spread.py --seats 151 --epoch 60 --seconds 90`, one run each | Longest gap at the start, s | A seat's MB of the first block | Slowest of six bans, s | Blocks a minute |
|---|---|---|---|---|
| Before | 25 | 15.6 | None began | 26.1 to 26.7, in earlier runs |
| Hosts answer calls | 24.9 | | 11.5 | 26.4 |
| ... and lost relays keep to their levels | 6.1 | 3.4 | 12.0 | 28.9, with one turn where the others had two |
