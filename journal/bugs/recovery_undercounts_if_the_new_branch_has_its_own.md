# A recovery gave up more than its `--forfeit`, once the new branch had verdicts or decrees of its own

Status: fixed for one rollback, and open for two

Script `recovery_undercounts_if_the_new_branch_has_its_own`. Found by an independent tester, a model, on 04fc86be. 0.7.0 has it too.

**How it showed.** Relays went back to snapshots, and resumed without a `restrict`. The founders passed another decree, and later signed a recovery. A host showed the lost decree, a caretaker reported `forked`, and the recovery committed with no `--forfeit`.
In a second case two bans were lost, and the new branch had two verdicts. The founders were told to forfeit one.

**Cause.** Relays subtracted their own counts from the head's, so each new decree hid a lost one. A foreign chain of verdicts counted as one. `recover` had a rule of its own, with the same gap for verdicts that the node hadn't stored.

**Fix.** One rule, in `ledger/consensus/losses.py`, serves relays and `recover`. It first asks whether our branch has the head's last verdict, and its last decree. If not, it subtracts what our branch had *at the head's time*, or at that of the foreign hand-over which the head names.
A rollback's new blocks are later than the lost ones, so for verdicts that is exact. Decrees are counted from our last hand-over by then. If the head is at odds even with that state, the count starts at that hand-over, and then at the genesis.

The tester had two more leads, by reading. Both were real in the simulator.

| Lead | Fix |
|---|---|
| After two rollbacks, a stopped relay ignored an older proof of more | Proofs are compared by what they lose, and not by their totals. Age matters only if the kept one is later than our head, since it may then have outlived a draft |
| A stranger's proof replaced a member's, and then stopped counting, because its signers were not among the caretakers | The fullest head that a member vouched for was already kept for `recover`. It now binds caretakers too, if its certificate holds. And a rival that proves nothing to today's voters gives way to one that does |

**Options.**

| | Result |
|---|---|
| Count at least one for a foreign decree, as for verdicts | Not built. It holds the recovery up, but still says 1 for 2 |
| Always count from the last hand-over that the head and we share | Never too low for one lost branch. But a steady committee hands over seldom, and each joining host is a verdict. So one lost ban would ask for all verdicts since, and `recover`, which can list them, would ask for fewer than the relays. Simulated, with three shared bans and one lost, it asks for 4. It lost: `experiments/forfeits-from-a-hand-over.patch` |
| Have hosts send the lost verdicts, so that relays can follow the chain | Exact, but it takes a new message, and gateways keep few verdicts. Not built |
| Count from the head's time | Chosen. It asks for 1 there |

**Cost.** The number can be too high: by shared revocations that no hand-over has covered yet, or by more where two branches ran at once. A stopped relay reads its store for each new head that it is shown, and keeps the result for a second. No format changed.

**What is left.**

- A relay counts the fullest lost branch, and not the sum of two. Their heads don't show what they share.
- Relays may get back the disks of a branch that they had abandoned. If that has no hand-over of its own, a fuller head of the other looks like its successor, and its verdicts hide as many. Clocks that went back with the disks do the same.
- A lost revocation that no hand-over covers is missed, if nothing else was lost and the new branch has two before its next hand-over. Its head looks like that of a host which is only behind, and a member who revokes in every block must not hold up a recovery.

**Tests.** `tests/ledger/test_forfeits.py`. Three of them are expected to fail, one for each of those. On real processes the script's first case is now held up for `--forfeit 1`, and the second is told 2.
