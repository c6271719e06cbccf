# A store that 0.6.0 left after a large block did not open

Status: fixed

Found by a model that read the code, [for 0.7.0](../the-roster-at-ten-times.md#blocks-too-large-to-keep). It was then left open, with no test.

**How it showed.** With such a block in its store, a relay stopped at its start with "gives another result here than it gave its committee". A block that withdraws some thousands of hosts is that large, and the steps of an upgrade
stop many hosts. So every relay of a large network could have had one.

**Cause.** For a block with over 512 KiB of effects, 0.6.0 kept the body and the changes to the roster, and took no snapshot. The writes to the rest of the state come only from running the body.
Later releases write longer accounts, so the result's digest differs even where the rules agree.

**Fix.** The relay runs the body under today's rules, and takes the roster's changes from the store, where the head certifies them. `ledger/state/rerun.py` then fits the accounts, doors and calls to that roster.

We had believed that only the old rules could give the writes. So we recorded 199 blocks of 0.6.0, with a conviction, newcomers, an outage, a halt and a recovery, and ran 198 of them again. 191 gave the same changes and writes.
Of the 7 that differed, two did in an average and two in a tally, and three lacked verdicts, since juries are now drawn from one pool. None needed more than the fitting.

| Option | Why not |
|---|---|
| Keep 0.6.0's state machine | Over 2,000 lines, for good |
| Fetch the ledger from other relays | They were stopped after the same block |
| Refuse, and ask for the old program | The data would not open |

**A wrong turn.** At first a snapshot followed each such block. A store keeps two, and only a next head can vouch for one. So two large blocks displaced every snapshot that a follower could fetch. Now only a store's last block takes one.

**What is approximate.** Every verdict, and the whole roster, are exact. Where the rules differ, that block's open tallies are today's, and a suspension that they missed gets the shortest term. Relays that were stopped together agree on that.
One that had stopped before the block is sent only its body, and so waits for the others' next snapshot.

**Test.** `tests/release/test_bodies.py` exchanges each of those 199 blocks for its body in turn. No real block of that size was made.
