# Very slow disks lapse leases

Status: open

It was left by the work on [the ledger's lane](../the-ledgers-lane.md). A tester, a model, found where it begins in simulation.

**How it shows.** Six simulated relays kept their leases for 200 s when every sync took 1.6 s. With 1.75, 2 or 2.5 s, a lease lapsed within 21 s, on each of three seeds.
On real processes with syncs of 1.5 s, one gap of 16 s remained. No test shows that gap, and it is [not traced](leads-not-followed.md).

**Likely cause.** A block takes seven syncs, since the `floor` file adds two to two of its three commits. A head is then too old before its successor comes.

**Not tried.** Fewer syncs for the `floor`. A longer lease would delay bans.

**Test.** `tests/ledger/test_slow_disks.py::test_no_lease_lapses_while_every_relays_syncs_are_slow` passes at 1.5 s, and is expected to fail at 2 s.
