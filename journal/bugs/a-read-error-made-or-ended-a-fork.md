# A read error showed a false fork, or ended a true one

Status: fixed

A tester, a model, left this as a lead. It has no script.

**How it showed.** Injected read errors made a relay briefly report `forked`. In simulation, a follower did the same, and a relay that had rightly stopped at a fork forgot it.

**Cause.** A read that fails finds nothing. So a node's own recovery or hand-over seemed foreign, and a rival block seemed to fall in a gap.

**Fix.** A store says whether it has misread since its users last started over. Until then, no fork is noted or settled. Relays repeat their evidence with each heartbeat.

**Tests.** The three in `tests/ledger/test_read_errors.py` fail without the fix. Their errors are simulated, and we injected none on real processes.
