# No founder's tree has a third of the seats

[Single seats](single-seats.md) replaces this rule. The experiment named here is as of release 0.5.0.

**Problem.** A third of the committee can halt the ledger, or fork it with a changed program. In 0.4.0 one founder's invitations bought a third
beside under five other seats, beside a second large founder, and wherever `founder_quota` was set. A founder who had a third kept it. Four
tests showed that, and were expected to fail. The rule was [a list of exceptions](drawing-blind.md#excess-seats).

**Rule.** Where four trees or more run relays, none has a third of the seats, unless the founders voted for that. One limit holds for all trees. With fewer
trees one must have a third, and the same limit denies it a quorum. Where the limit leaves seats unfilled and a relay without one, the small trees' seats repeat,
so that it can be higher:

- A limit of L takes 3L + 1 seats, 151 at most. The highest L that works is taken.
- Each further seat goes to a relay that has fewest. No tree gets over L, and no relay over a quarter.
- It must take as many relays to make a third as it would with single seats. If no L gives that, seats stay single, as with trees of 3, 1, 1 and 1.

## Fewer seats, repeated seats, or both

Either a large tree's relays get fewer seats, or small trees' relays get several. We built the first (`25fab6ed` is a commit with that rule), and then both.
`experiments/committee/limits_on_trees.py --month` models them. Each row is 1,000 networks over a month. 15% of the relays collude, founders' own included, and never leave.
A tenth of the honest guests are replaced each hour. The shares are of networks in which colluders ever have a third.

| Relays by tree | Fewer: seats | Taken | Repeated without a cap: seats | Taken | **Both: seats** | **Taken** |
|---|---|---|---|---|---|---|
| 147, 1, 1, 1 | 4 | 9.2% | 442 | 5.2% | 151 | 5.5% |
| 145 and five of 1 | 7 | 15.4% | 436 | 4.1% | 151 | 5.9% |
| 70, 70, 1, 1, 1 | 7 | 22.8% | 211 | 0.3% | 151 | 1.9% |
| 70, 70 and six of 1 | 16 | 11.3% | 211 | 0 | 151 | 0.1% |
| 100, 30, 10, 3 | 37 | 0.3% | 301 | 0 | 151 | 0 |
| 21, 21, 1, 1, 1 | 7 | 16.0% | 64 | Not run | 64 | 0.1% |
| 12, 1, 1, 1 | 4 | 6.2% | 37 | Not run | 37 | 2.4% |
| 4, 1, 1, 1 | 4 | 0 | 13 | Not run | 13 | 0 |

**We first chose fewer seats, and were wrong.** It changed no line of consensus, while a 30-line prototype of repeats broke 102 of 287 nearby tests. And we had modelled only 33 hours,
in which the third row is 13.3%. A tester, a model, ran a month and filed [a bug](bugs/three-relays-hold-a-third-beside-two-large-trees.md): in 0.4.0 random colluders never took that network.

**The cap costs something.** 151 is the largest committee that has been run. Under it, two single relays of the third row have 34 seats, and need only 17 of the 19 other colluders to sit.
Lower caps were worse, or within the noise: a rougher model of 300 networks gave the second row 10.7%, 9.3% and 6.0% with 49, 100 and 151 seats.

**Which of a tree's relays sit** mattered more than we guessed. With fewer seats and over 33 hours, the third row was taken in 52% of networks by a new lot each epoch, since colluders can wait for a lucky one.
Age looked like the cure, and gave 44%, and 96% in the fourth row: those who never leave become the oldest. So each relay gets one lot for life, from a seed that is made after it joined, and founding relays come first. A
committee that is full of single seats, and safe to draw, is still drawn anew.

**No design helps if the small trees collude.** The others have over two thirds by the rule itself, however few their relays. Two tests of the night
made the first founders the colluders, and failed at once, with 6 seats of 8. They now exempt the large tree. It is [a limit of the design](../docs/threat-model.md#verdicts).

**Two quorums at once: not built.** A tester, a model, pointed out that a block could need two thirds of the votes and two thirds of the relays. Three relays of new trees could then still halt
the ledger, but not fork it. The price is that a tree with over a third of the relays could halt it again, which the rule is there to prevent.

**Nor does it help to repeat only founders' own seats.** Three guests' relays would then have three of four single seats, which is still a quorum. To count no tree whose founder runs no relay would
give the large tree a quorum among four trees, which the rule forbids. To hold it just under a quorum would let it halt the ledger, and leave the three a third, with which they can still fork it.

## Counting votes

A relay with three seats is in the committee three times. Certificates, hand-overs and quorums are as they were. One vote, answer to a roll call or heartbeat counts for each seat.

- **Leaders.** With a turn for each seat, an absent relay of 17 seats would cost 17 views a round. Each relay leads once a round, at its first place in a shuffle of the seats.
  An even order of relays would have let a tree of 50 beside three single relays lead 94% of the blocks.
- **Leading too often.** Seats refused every leader who would not bring the recent leaders up to a third. One heavy relay's last block growing old could put that out of reach for good. Now they refuse only those who have led already.
- **Recoveries.** Caretakers keep their seats while their quorum meets the committee's. Below that each has one, or a single relay could be their quorum.
- **Roll calls** allow for colluders with a sixth of the seats, or with those of any one relay whose seats repeat. At first it was [only a sixth](bugs/repeated-seats-were-miscounted.md).
- **Absent and untried relays.** No seat repeats to make room for an overdue relay, while the rest make a safe list. An untried one sits only if the committee can then lose as many seats, and as many relays, as without it.

## Cost

The ledger's halted share of the time, if each relay is down 5% of it, independently:

| Relays by tree | Fewer seats | Both |
|---|---|---|
| 147, 1, 1, 1 | 1.4% | 0.73% |
| 145 and five of 1 | 0.38% | 0.12% |
| 70, 70, 1, 1, 1 | 0.38% | 0.013% |
| 9, 9 and four of 1 | 0.10% | 0.011% |
| 4, 1, 1, 1 | 1.4% | 0.92% |

`--small` tries 4,785 shapes of four to six trees. Seats repeat in 2,987, and none of those halts more often. With 15% down, six do, all of ten relays or fewer.

Outages that are not independent can cost more. Seven seats, five of them founders', ran through any night. With repeats the large trees' guests are needed, so a night that leaves under 48% of the peak can halt the ledger, as it does an even network.
Such a network also runs consensus among up to 103 relays, not seven.

Networks in which the limit passes over no relay are unchanged. No round trip is added. Seating 150 relays takes 0.3 to 1.7 ms, and 3,000 take 2.3 ms.
Untried relays are passed over one by one, so an epoch in which 300 to 1,000 have joined a network of under 50 takes 0.1 to 0.8 s to draw.

Moving seats can halt a ledger that has relays down, and [no draw can avoid that](drawing-blind.md#excess-seats). So an upgrade moves none for a week: a tree
that has a third keeps as many seats as it has. A plain exemption for that week would have let it grow to a quorum.

## How it was tried

The simulator's `lopsided` story ran 500 schedules of crashes, partitions and power cuts, with twins on just under a third of the seats, the heaviest first. `lopsided-recovery` ran 300. None broke a promise, and service returned within 13 s.
A first `lopsided-recovery` had two colluders among eleven relays, and failed 2 of 48 schedules, in which the founders' recovery left four relays, both colluders among them. It now has one, like the other recoveries.
A tester, a model, played that shape again. It failed 16 of 60 schedules, five of them on repeated seats, and eleven founders with no repeats failed 10 of 60. So it is [a limit of any recovery](../docs/threat-model.md#verdicts), which small trees make likelier.
On real processes, seven relays with 13 seats went through losses, a refused `leave`, a halt and a recovery. A committee of 151 seats on 53 relays ran only in simulation, once: it went on without a relay of 34 seats, halted without two, and resumed when one returned.

## What went wrong

- A tester found [four bugs](bugs/the-limit-on-trees-halted-running-ledgers.md), two of which halted a running ledger.
- Colluders need not be placed at random. Beside one tree of 31 relays, three guests of three other founders started a relay each, and had three of four seats. In 0.4.0 they had three of 34.
  Any design that keeps the rule gives them over two thirds. `status` now says how few relays could then have a third, so that founders can vote first.
- A relay's lot was stored in the field that holds a host's, and having one was what made a member a juror. Relays sat on juries, until a simulated cluster found no key for one.
- A founding node's key can stand in for its operator's. As a guest's operator it would have made a second tree.
