# Very slow disks lapse leases

Status: partly fixed

It was left by the work on [the ledger's lane](../the-ledgers-lane.md). A tester, a model, found where it begins in simulation.

**How it showed.** Simulated relays lost their leases when every sync took 1.75 s. On real processes with syncs of 1.5 s there was a gap of 16 s.

**Cause.** A block took seven syncs, or eight if the store's thread woke in the middle of a commit's writes. Disks that were out of step also failed views.

**Fix.** A block [takes three](../one-sync-a-write.md), and [views allow for the seat's own waits](../the-ledgers-lane.md#slow-seats).

**Cost.** A leader that hangs or withholds now wastes more time. Among 13 simulated seats with syncs of 0.5 s, the longest gap of three seeds rose from 6 to 10 s with four paused,
and from 8 to 16 s with two that propose and then say nothing. No lease lapsed. Leaders whose links fell cost no more than before.

**What remains.** Leases lapse briefly at 4 s. They can at 2 s beside dead seats, or if only half of the disks are slow. Beside colluding seats they could at 1 s, which was not measured again. A longer lease would delay bans.

**Test.** `tests/ledger/test_slow_disks.py::test_no_lease_lapses_while_every_relays_syncs_are_slow` passes at 3 s, and is expected to fail at 4 s.
Its disk is a model, which `tests/node/test_marks.py::test_each_write_of_a_block_waits_for_one_sync` ties to the real files.

## Shared syncs, and a quorum's wait (K58)

After a commit of over 1 s, the store holds a write for which no one waits for up to 0.5 s. A block's write then shares the next vote's sync, and a view no longer waits for it. So a block takes two syncs.
That is safe, since writes keep their order, and no vote leaves before it is on disk. A block was always shown before its own write ended, and its voters' disks hold it.

Trying that showed a worse fault. Where half of the seats had fast disks, those gave up view after view before the others' votes came. Heartbeats now say how long a seat's votes wait, and a view allows for the fastest quorum, up to 3 s a vote.
Only seats that a quorum needs can lengthen that, and they could halt the ledger anyway.

The table has the time with every lease, in %, as the mean and the worst of ten simulated runs of 200 s. Each began a minute after the disks had become slow.

| Syncs, s | Before | With the quorum's wait | With both |
|---|---|---|---|
| 4 on six relays | 92, 91 | 92, 91 | 99.5, 99 |
| 1 to 3.5 | 96, 86 | 99.9, 99.6 | 100, 100 |
| 2 on three of six | 3, 0 | 100, 100 | 97, 84 |
| 2, with two of seven paused | 92, 81 | 92, 81 | 99, 98 |

So sharing costs something in the third row. Counted from the moment of slowing, on 15 seeds, that row's mean went from 13 to 91 with both, and the second's from 90 to 97. Sharing alone made those 11 and 85.
Having a view wait for the last height's votes as well changed nothing, so we took that out.

On six real relays, with [the same meter](../one-sync-a-write.md) and one run each:

| Sync, s | Code | Median gap between blocks, s | Worst relay's time with a lease, % | Complete, of 150 |
|---|---|---|---|---|
| 3 | Before, and with sharing | 9.1, 6.1 | 100, 100 | 150, 150 |
| 4 | The same | 12.1, 8.1 | 91, 97 | 150, 150 |
| 4.5 | The same, and with both | 13.6, 9.1, 9.2 | 68, 100, 92 | 137, 150, 149 |

Two votes that are each on disk before they leave take four syncs of every lease, so no such design outlasts syncs of 5 s.

**Tests.** `test_fast_seats_wait_for_slow_ones_that_a_quorum_needs`, `test_a_block_takes_two_syncs` and `test_on_a_slow_disk_a_write_that_no_one_awaits_joins_the_next_or_the_closing`.
