# One returning relay stopped a recovered ledger

Status: fixed

Script: `one_returning_relay_stops_a_recovered_ledger`. A tester, which is a model, found it before 0.4.0 was released.

A relay came back with blocks that a recovery had given up, and every relay stopped with "two branches". The given-up
block lies at the recovery's own height and has a good certificate, so it counted as a rival.

Now it counts only if it is itself a recovery, or if the replaced committee committed it after the founders' draft. A relay
that is shown a rival recovery sends its newest block too, so a branch that is still running stops both, as before.
The note's first idea, to ignore that height, would have lost this.

The cost: a running branch whose committee has changed since the recovery stops only itself. And a given-up block with a
verdict no longer stops the recovered branch, since a head doesn't show its verdicts to the other side.

Test: `tests/ledger/test_given_up_blocks.py::test_a_relay_that_returns_with_given_up_blocks_stops_no_other`.
