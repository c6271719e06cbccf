# A vote outlasted a halt of 29 days

Status: fixed

A tester, a model, left this as a lead. It has no script.

**Cause.** Its four weeks were counted in epochs, of which a halt spends one. No one can withdraw a vote in a halt either.

**Fix.** A vote has its block's time, and lapses by that too, within one epoch more. That is checked before each count, since the first block after a halt takes votes before its epoch ends.

**Cost.** A ledger whose clocks leap by four weeks loses its open votes, which can be cast again. Those cast under 0.5.0 have no time, and go by epochs alone.

**Tests.** `test_a_halt_counts_towards_a_votes_four_weeks` and `test_the_first_block_after_a_long_halt_completes_no_lapsed_vote` fail without the fix.
