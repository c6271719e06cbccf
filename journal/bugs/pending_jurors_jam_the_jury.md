# Hosts that changed model together jammed each other's juries

Status: fixed

Script: `pending_jurors_jam_the_jury`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** Twelve hosts restarted with a new model. Seven stayed pending, and queries were refused until the epoch ended.

**Cause.** A mover became pending, and so held one of the silent seats that are meant for the suspended. No jury had a quorum of voters.

**Fix.** A mover [keeps its seat](../movers-keep-their-seats.md) with its vote, so movers admit each other.

**Test.** `test_hosts_that_change_model_together_admit_each_other`.
