# With no model, a power cut halts the ledger

Status: fixed

Script `no_model_and_a_power_cut_halt_the_ledger`. Found in 0.5.0 by an independent tester, a model, in two runs of two.

**How it shows.** The founders retire the only model, and the power fails. Every host exits at its start, the relays wait for witnesses, and no vote can add a model. A recovery should end that, but none was run.

**Cause.** A host needs its model to start.

**Fix.** A host that has run before, and finds no model and no lease, follows the ledger from its own store and bears witness. Once the ledger runs, it exits and says that the network has no model.
We did not let it start with its last model, since the weights of a retired one are deleted.

**Cost.** It serves no `status` page while it waits. Its log says why, and so does `hearthnet status`: `test_status_says_that_a_host_waits_as_a_witness`.

**Test.** `test_hosts_end_the_halt_after_a_power_cut_though_the_network_has_no_model`, on real processes, which fails without the fix. Its first form passed without it, since the lab restarts hosts by another command. The script holds.
