# A store that couldn't be opened restarted the ledger process without a pause or a cause

Status: fixed

A tester, a model, found it by killing a relay's ledger process while its disk was full and its `state` was gone.

**How it showed.** A new process started every 1.3 s, which took 38% of a core and logged two lines each time. `status` said only that the process "doesn't answer".

**Cause.** The store had moved into that process, which logged its error and ended. The forwarder couldn't tell that from a crash.

**Fix.** The process tells the forwarder, which logs the cause once, shows it in `status`, and tries again every 5 s.

**Test.** `tests/relay/test_ledger_process.py::test_a_store_that_cannot_be_reopened_is_named_and_tried_again_without_haste`.
