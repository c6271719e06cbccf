# No node started on conda-forge's older Pythons

Status: fixed

Found by an independent tester, a model, with the script `no_node_starts_on_older_conda_pythons`.

**How it showed.** Every command ended in "module 'time' has no attribute 'CLOCK_BOOTTIME'".

**Cause.** Python has that name only if the C headers of its build had it. The same builds lack `socket.TCP_USER_TIMEOUT`, which was left out in silence, though recovery from a partition rests on it.

**Fix.** On Linux, `net/sockets.py` uses the kernel's own numbers, which never change.

**Test.** `test_a_python_built_with_old_headers_has_the_same_clock_and_options`, which fails on 0.5.0. The script and its control hold. The script needs an install that is not editable.
