# A starting host in a container ignored signals

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `starting_host_in_a_container_ignores_signals`.

**How it showed.** As process 1 it lost two SIGTERM and two SIGINT, and went on to start.

**Cause.** Both signals had their default action during a start, and process 1 gets only those that it handles.

**Fix.** As process 1, every command has a handler that exits. Others keep the default, which needs no turn of the interpreter. Docker itself was not run.

**Cost.** None.

**Test.** `test_a_starting_node_that_is_process_1_ends_at_a_signal`, which imitates the kernel's rule, fails without the fix. In the script, which has a real namespace, the host stops.
