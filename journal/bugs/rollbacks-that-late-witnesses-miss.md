# Some rollbacks escape a late witness

Status: fixed

It has no script. One tester, a model, reproduced these as limits of the design. Another found that no argument rules out a fix.

**How it shows.** The ledger resumes from old disks without a verdict, and a host that has it comes when the relays keep none of the disputed heights. The ledger runs on.

| Case | A fix that is not ruled out |
|---|---|
| A quick restore, or one while ledger time is ahead, whose first four views fail | Seats insist on [the mark](../witnesses.md#a-short-halt) for ever. That takes proof that all honest seats then accept it, also where one relay holds many seats |
| The same, to snapshots that hold an earlier restart's marked block, notarized but not committed. It is committed first, and seats take its mark for their own | Only a block that is dated after a seat's start ends its demand for the mark |
| Snapshots whose ledger time was ahead, restored after between once and twice that lead. The lost blocks ran at half pace, but the halt ends at the clocks' date, which is earlier | A marked block takes half of the gap there too. But that throws ledger time ahead when clocks are put right, so it needs a bound |
| The host was invited after the snapshots | It shows its invitation, if that can be told from one that old relays' keys have signed |
| A link took the host past a hand-over | Heads chain across hand-overs, so that a link vouches for the earlier ones too |

Snapshots from before the first block are stopped by a late witness, but ask none first. A founding could wait for its hosts.

**What we tried.** Quick restores are now caught, but for the first three rows. A later tester, also a model, found the second and third by reading the mark's code.
In simulation the second escaped in 4 of 30 snapshots from the first 0.3 s of voting after a restart, and in none of 60 from ordinary running. With a lead of 89 s, the third escaped after about 90 to 115 s, as it did before the mark, and not after 70 or 170 s.
For the other rows and the founding we built the simplest rule that passes each test, and each broke something else. [Witnesses](../witnesses.md#what-is-left) has the numbers.

**Fix.** A head now names its verdicts and the hand-over before it, so a [late witness](../witnesses.md) needs no mark, and a new host shows its invitation.
A host [fetches the hand-overs that it skipped](../skipped-hand-overs.md), and a founding waits for its hosts. That page says what is left, for a host that was never sent one.

**Test.** `tests/ledger/test_witness_limits.py`, `test_late_witnesses.py` and `test_lineage.py`.
