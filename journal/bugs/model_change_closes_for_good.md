# Changing model closed the network for good

Status: fixed

Script: `model_change_closes_for_good`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** Four of six hosts restarted with a new model. Both models were refused from then on, with all six running.

**Cause.** A deadlock. A mover left, and could join only once unlisted. Leaving closed the network, and a closed network unlists no member.

**Fix.** A mover [keeps its seat](../movers-keep-their-seats.md) and goes on judging, so the old model is served throughout. The ledger changes its
model once its old answers can't be judged.

**Test.** `test_most_hosts_move_to_another_model_and_neither_is_refused_meanwhile`.
