# A recovery erased a ban that its signers' hosts showed

Status: partly fixed

Script `recovery_loses_a_saved_verdict`. Found by an independent tester, a model. It was known as K1.

**How it showed.** Five of seven relays saved a ban and were lost. The two survivors had missed it. Every step of `recover` succeeded, although six signers ran hosts that showed the ban.

**Cause.** The steps looked only at what the survivors served.

**Fix.** Each step reads what this machine's nodes have seen, running or stopped: status, stored verdicts, checkpoint and mark. It lists the verdicts beyond the halt, and refuses. If no relay with them
is left, founders must each agree with `--forfeit N`, which is part of what they sign. A relay's floor comes down for a recovery only within that number.

**What was rejected.** The recovery's block could issue the lost verdicts again. But followers hold only roster changes, and a verdict also writes to the book: findings, quotas, barred operators.
Replaying half of that would give a state that no rule made. Founders can `expel` the listed hosts.

**What the simulator then found.** Survivors can hold a notarization without its block. They finalized it again and again, and no recovery could end. A relay now says so, and `--afresh` voids those votes.
It is separate from `--forfeit`, which would otherwise lose a block that a survivor's journal does hold.

**What is left.** If no signer's machine and no survivor has seen the block, nothing that they can reach differs from a ledger that halted earlier. No fix is possible.

**Tests.** `tests/cli/test_recover.py`; in `tests/ledger/test_restarts.py`, `test_a_recovery_takes_no_floor_down_past_a_verdict_unless_it_forfeits_it` and
`test_a_recovery_that_is_drafted_afresh_gets_past_a_decided_block_that_no_survivor_has`. For what is left,
`tests/ledger/test_branches.py::test_a_recovery_keeps_a_verdict_that_only_the_lost_relays_have_seen` is expected to fail.
