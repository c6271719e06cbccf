# A change of founders hid the other branch's recovery

Status: fixed

A tester, a model, found it by reading `ledger/consensus/branches.py`, and then in simulated time.

**How it showed.** Founders recovered both sides of a partition, and each side saved a verdict and then added or expelled one founder. When the sides met, both served on, each without the other's verdict.
If only one side had changed its founders, that side served on. So did a branch that was never recovered. Expelling a founder's host is such a change, so an ordinary ban could be enough.

**Cause.** A rival recovery counted only if its list of founders was exactly today's, so that former founders' keys could stop nothing. Any change, even one that left every signer in office, voided it.

**Fix.** Count its signers among today's founders. Over half are always enough. Half are enough if the recovery names the founders that our own branch had at its halt, which covers any one change after a bare majority signed.

| Option | Result |
|---|---|
| Any majority that our branch ever had | Not built. Keys that were replaced because they were stolen could stop the ledger for ever |
| The same, until our next recovery | Not built. It misses a branch that changed its founders before it was recovered |
| A third of today's founders | Not built. One of three, who had once been alone, could stop the ledger after each recovery |
| Half of today's, with no look at the past | Built as a mutation. The list of founders is not signed, so half could invent one in which they were a majority |
| **Half of today's, who were a majority at the halt** | Kept. Half of the founders can already block any recovery |

**What hid it.** Two tests asserted the loss: that one new founder is enough to ignore a recovery.

**Tests.** `tests/ledger/test_recoveries_and_founders.py`. On real processes, with seven relays, each side expelled a founder's host. All four relays had stopped 13 s after the first two started again. Before, two had not after 90 s.

**Cost.** The caretakers of a draft that lapsed, or of the last recovery, can stop the ledger once for as long as its signers are half of the founders, and no longer only until the next change. Queries pay nothing.

**Left.** A branch where the signers are under half of the founders goes on, [unless they were a majority at its last recovery](returning_relays_keep_a_second_ledger.md#two-more-forks). It can't tell their recovery from one that stolen keys signed yesterday.
