# Very slow disks lapse leases

Status: partly fixed

It was left by the work on [the ledger's lane](../the-ledgers-lane.md). A tester, a model, found where it begins in simulation.

**How it showed.** Simulated relays lost their leases when every sync took 1.75 s. On real processes with syncs of 1.5 s there was a gap of 16 s.

**Cause.** A block took seven syncs, or eight if the store's thread woke in the middle of a commit's writes. Disks that were out of step also failed views.

**Fix.** A block takes five, and [views allow for the seat's own waits](../the-ledgers-lane.md#slow-seats).

**Cost.** A leader that hangs or withholds now wastes more time. Among 13 simulated seats with syncs of 0.5 s, the longest gap of three seeds rose from 6 to 10 s with four paused,
and from 8 to 16 s with two that propose and then say nothing. No lease lapsed. Leaders whose links fell cost no more than before.

**What remains.** Leases lapse at 3 s, and beside dead or colluding seats they can at 1 s. Overwriting the `floor` in place could save more syncs, but a power cut could tear it. A longer lease would delay bans.

**Test.** `tests/ledger/test_slow_disks.py::test_no_lease_lapses_while_every_relays_syncs_are_slow` passes at 2 s, and is expected to fail at 3 s.
