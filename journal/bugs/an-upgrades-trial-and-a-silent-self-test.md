# A starting node spoilt `upgrade`'s trial, and a self-test was silent

Status: fixed

Found by an independent tester, a model, on 0.7.0. The causes are from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| `hearthnet upgrade` failed if the node started during its trial | A starting node removed every trial's copy in its folder, as something that a kill had left | A trial holds a lock in its copy, and only copies whose lock is free are removed |
| A long self-test logged nothing for ten minutes | It runs in a process of its own, whose output is read only if it dies | The log has its start, and a line each minute. So does `hearthnet self-test` |

**Tests.** `test_a_node_that_starts_during_a_commands_trial_leaves_its_copy_alone` in `tests/node/test_upgrading.py`, and `test_a_long_self_test_tells_the_log_that_it_goes_on` in `tests/models/llama/test_self_test.py`.
