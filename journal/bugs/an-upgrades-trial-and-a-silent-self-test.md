# A starting node spoils `upgrade`'s trial, and a self-test is silent

Status: open

Found by an independent tester, a model, on 0.7.0. The causes are from reading the code.

| How it shows | Cause | A fix to try |
|---|---|---|
| `hearthnet upgrade` fails if the node starts during its trial | A starting node removes every trial's copy in its folder, as something that a kill has left | Hold a lock in the copy, and remove only copies whose lock is free |
| A long self-test logs nothing for ten minutes | It runs in a process of its own, whose output is read only if it dies | Log its start, and a line each minute |

**Test.** `tests/node/test_upgrading.py::test_a_node_that_starts_during_a_commands_trial_leaves_its_copy_alone` is expected to fail. The second has none, since it takes a large model.
