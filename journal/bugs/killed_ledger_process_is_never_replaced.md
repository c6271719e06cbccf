# A dead ledger process was never replaced if the launcher ignored SIGCHLD

Status: fixed

**Script:** `killed_ledger_process_is_never_replaced`. Found by an independent tester, a model, whose part was the ledger
and its disks.

**How it showed.** Under `env --ignore-signal=CHLD`, a relay whose ledger process was killed made no block, and logged a
traceback each second.

**Cause.** An ignored signal stays ignored across `exec`. The kernel then reaps children itself, so `kill` or `waitpid`
raised halfway through stopping the old process, and every later try met its closed socket.

**Fix.** The relay restores the signal's default before it forks. Catching the errors would have been worse: a reaped
child's id can be given to another process, which the relay would then kill.

**Test.** `test_a_dead_replica_is_replaced_under_a_launcher_that_ignores_children` in `tests/relay/test_ledger_process.py`.

**Cost.** None.
