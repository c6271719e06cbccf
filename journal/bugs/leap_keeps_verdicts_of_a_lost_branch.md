# A node that leapt kept the verdicts of a lost branch

Status: fixed

**Script:** `leap_keeps_verdicts_of_a_lost_branch`. Found by an independent tester, a model, whose part was suspected losses
of verdicts.

**How it showed.** After a fork, a gateway and a host took a lease on the live ledger, and still served the other branch's
verdict under number 1.

**Cause.** The history trusted every stored verdict below its mark of completeness, whatever roster the node had now.

**Fix.** There are two marks. One is in memory, says how far the list is chained to today's roster, and starts at 0 after
every start and leap. The stored one says only that the rows below it form one chain, and falls when a row is overwritten
with another. Walking back from the roster ends at the first such row that fits. The stored mark has a new key, so a list
that 0.3.0 mixed is checked once in full.

**Test.** `test_a_node_that_leaps_keeps_no_verdict_of_another_branch` in `tests/ledger/test_verdict_lists.py`.

**Rejected.** Clearing the mark alone passes the script, but rehashes every verdict at each start. They are kept for good, at
some 300 an hour at the peak.

**Run again after 0.5.0.** The script ended in its set-up, since relays now wait for [witnesses](../witnesses.md). An adapted copy restores six hosts with them, and lets the gateway return first.
It holds, and so does its control. The gateway lists the live ledger's verdict, also after a restart. The host that saw the lost ban then stops the ledger. With the fix taken out, the copy fails.
