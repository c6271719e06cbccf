# After a new model and a power cut, hosts and ledger waited for each other

Status: fixed

Script `new_model_and_a_power_cut_halt_the_ledger`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** Hosts that were started with `--model NEW` exited, since the ledger had halted. It had halted for want of hosts.

**Cause.** A host whose checkpoint lacked its model demanded a running ledger to look it up.

**Fix.** It takes the model from the halted ledger's last roster, which is certified too. If that lacks the model, the error lists those that it has. It costs the 21 s that the host first waits for a block.

At first no host could start while the network had no model at all. It now waits as a witness.

**Test.** `tests/cli/test_host_model.py`.
