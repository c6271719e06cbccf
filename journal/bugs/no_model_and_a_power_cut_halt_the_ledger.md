# With no model, a power cut halts the ledger

Status: open

Script `no_model_and_a_power_cut_halt_the_ledger`. Found in 0.5.0 by an independent tester, a model, in two runs of two.

**How it shows.** The founders retire the only model, and the power fails. Every host exits at its start, the relays wait for witnesses, and no vote can add a model. A recovery should end that, but none was run.

**Cause.** A host needs its model to start.

**Why it stays.** No fix has been built. The tester proposed that such a host start as a witness, and report `wrong_model`.

**Test.** `tests/cli/test_open_starts.py::test_a_host_starts_as_a_witness_while_a_halted_ledger_has_no_model` is expected to fail. It mocks the ledger.
