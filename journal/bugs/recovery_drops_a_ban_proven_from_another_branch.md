# A recovery dropped a ban that had been proven from another branch

Status: fixed

Script `recovery_drops_a_ban_proven_from_another_branch`. Found by an independent tester, a model, who had read [the change before it](../proofs-from-anyone.md).

**How it showed.** Relays had gone back to snapshots, and resumed without a ban. Founders later signed a recovery, and the host that had the ban came on before it committed. Every caretaker reported `forked`, and then committed it anyway.
In a second case, one gateway stopped the ledger with one lost ban, and another that had two was not heard. The founders were asked to forfeit one, and lost both.

**Cause.** Caretakers objected only for heads that were still ahead of their own. And a relay that had stopped weighed no further head, unless a host vouched for it.

**Fix.** A head that shows a loss now holds up a recovery that doesn't forfeit it, and relays pass it to seats that inquire. A stopped relay keeps a fuller such head in place of the first.
We first counted every rival. That also held up the founders' choice between two recoveries, whose branches they give up by name.

**Also found.** A head may claim 2^53 verdicts and as many decrees. Their sum fitted neither `--forfeit` nor an inquiry, so a lost committee's keys could have held up every recovery. Both are now capped.

**Cost.** Old keys with a member's help could already stop the ledger once. They can now also make the founders sign again, until those forfeit the largest number.

**What was left.** If the new branch had verdicts of its own, a head showed only that one at least was lost. That became [a bug of its own](recovery_undercounts_if_the_new_branch_has_its_own.md).

**Tests.** The last three of `tests/ledger/test_provable_losses.py`. Five tests had recovered from a proven loss without forfeiting it, which `recover` refuses. They now forfeit it.
