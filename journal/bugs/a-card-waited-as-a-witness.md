# `card --join` waited as a witness for ever

Status: fixed

A reviewer, a model, read this in the code. It has no script.

**How it showed.** In a used host's folder, in a halt of a network with no model, the command had printed no card after 90 s.

**Cause.** It checks that the host could start, and that check held the host's [wait as a witness](no_model_and_a_power_cut_halt_the_ledger.md).

**Fix.** Only `hearthnet host` waits. `card` says that the invitation stays unused.

**Test.** `test_a_card_does_not_wait_as_a_witness`, on real processes, times out without the fix.
