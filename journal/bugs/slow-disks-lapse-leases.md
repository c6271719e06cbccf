# Very slow disks lapse leases

Status: partly fixed

It was left by the work on [the ledger's lane](../the-ledgers-lane.md). A tester, a model, found where it begins in simulation.

**How it showed.** Simulated relays lost their leases when every sync took 1.75 s. On real processes with syncs of 1.5 s there was a gap of 16 s.

**Cause.** A block took seven syncs, or eight if the store's thread woke in the middle of a commit's writes. Disks that were out of step also failed views.

**Fix.** A block [takes three](../one-sync-a-write.md), and [views allow for the seat's own waits](../the-ledgers-lane.md#slow-seats).

**Cost.** A leader that hangs or withholds now wastes more time. Among 13 simulated seats with syncs of 0.5 s, the longest gap of three seeds rose from 6 to 10 s with four paused,
and from 8 to 16 s with two that propose and then say nothing. No lease lapsed. Leaders whose links fell cost no more than before.

**What remains.** Leases lapse at 4 s, and beside dead seats they can at 2 s. Beside colluding seats they could at 1 s, which was not measured again. A longer lease would delay bans.

**Test.** `tests/ledger/test_slow_disks.py::test_no_lease_lapses_while_every_relays_syncs_are_slow` passes at 3 s, and is expected to fail at 4 s.
Its disk is a model, which `tests/node/test_marks.py::test_each_write_of_a_block_waits_for_one_sync` ties to the real files.

**What failed (K58).** We let a commit's write share a sync with the next vote's. The test's model of a disk held back for 0.5 s each write that no vote waited for, and a view no longer waited for the commit's sync.
Six simulated relays ran for 200 s on seeds 1 to 3:

| Sync, s | Time with every lease, % | With shared syncs |
|---|---|---|
| 3 | 100, 100, 100 | 100, 100, 100 |
| 4 | 92, 92, 92 | 100, 100, 97 |
| 4.5 | 77, 77, 77 | 98, 98, 100 |

That helps, but leases still lapse at 4 s. It would also keep each committed block and its `floor` off the disk for longer, so we didn't build it into the real store.
