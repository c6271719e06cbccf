# A running branch with a new committee did not stop the recovered one

Status: fixed

It has no script. A model saw it on real processes, while fixing [the longer branch](longer_branch_does_not_stop_the_recovered_one.md). The two slips below were leads of an independent tester, a model, and we showed them in simulated time.

**How it showed.** Five of seven relays were cut off, expired the other two, and ran on. The founders recovered with the two. When the sides met, the five stopped, and the two served on and reported no fork, though the other branch may have had verdicts.

**Cause.** Only a block from after the draft shows that a branch is alive, and the survivors knew only the committee that they had replaced.

**Fix.** The old branch sends that block with the hand-overs that lead to it, and the survivors check them as in a leap. It sends its first block since the draft, and not its newest. The newest may be later than the survivors' own,
and so look like one that they have yet to get, and relays that have unlisted each other show their evidence only once.

**What failed.** To get round that, the first version counted any evidence that had a hand-over which is not ours. But hand-overs chain by committee, and not by parent. Anyone could have put a dead branch's hand-over before a true block,
if both led to the same seats, and stopped the ledger. We saw that by reading, and took it out.

**Two slips beside it.**

| Slip | Fix |
|---|---|
| A draft may be dated 600 s ahead, which is longer than blocks are kept, so a running branch never counted | The date of the recovery's own block counts, if that is earlier |
| A relay that had leapt since a recovery took a true block that it had skipped for a rival, if the same relays sat again | A height that it doesn't keep may be its own |

**Tests.** The first six in `tests/ledger/test_changed_committees.py`. Two show that a dead branch, or a lineage with a gap, stops no one.

**Limits.** One message holds 32 hand-overs, which is five hours of a partition before the draft if every epoch changes the seats. Beyond that, as [after 128 to 256 blocks](../halting-not-forking.md#two-branches), only the old branch stops.
