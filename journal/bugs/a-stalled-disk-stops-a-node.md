# A stalled disk stops a node

Status: partly fixed

**How it showed.** Two runs of CI failed on a source that had just passed. In `test_partitions.py`, seven queries on five
gateways ended 1.1 to 5.6 s after their deadlines, six of them within one half minute. In the second run
`test_processes.py` had one 2.1 s late, and a third test's ledger halted. Their records were deleted before anyone read
them, so **the cause of those failures is inferred, not shown.**

**Wrong guesses.** Hosts had just been given a low priority, but the lab turns that off. And the machine was full: in a
third run, up to 28% of its CPU was stolen. But a probe there never woke over 0.04 s late, no sync took over 0.15 s, and no
query was late. A ledger does halt if [syncs take seconds](slow-disks-lapse-leases.md), so we tried the disk.

**Reproducing it.** `hearthnet lab run quick` ran on a file system of its own, which `fsfreeze` stopped for 6 s in every
14. Each run had 1,077 queries, and all five had queries that ended seconds late.

| Code | The record is written | Late queries | Worst, s |
|---|---|---|---|
| 0.6.0 | Elsewhere | 4 | 5.1 |
| `8d9e60bd` | Elsewhere | 9 | 3.4 |
| `8d9e60bd` | On that disk | 2 | 5.7 |
| With the log in a thread, twice | Elsewhere | 1 and 4 | 2.6 and 2.7 |

The last five were each due just as the lab began or ended a cut, for which it writes a file on that disk. So they
probably measure the recorder. `strace`, and the kernel's stacks of blocked threads, showed who waits for the disk on an
event loop:

| Who | For what | Now |
|---|---|---|
| Every node | Each line of its log. A pipe that nobody reads, or Ctrl-S in its terminal, stopped it for good | A thread writes it |
| Every follower | At each block, it looked for stored heads that are dated after its own | It knows that there are none |
| The lab's recorder | Each event, so that it timed queries late | A thread writes them |
| A gateway | Its stored heads, when it starts, or relays ask for them after their restart | It keeps a copy of its store in memory, as hosts now do |
| A host | Its totals, after new work | A thread saves them. A reply that shows them waits for it, for up to a second |
| The lab | The file that tells a node of a fault | Left, since it is written only a few times a run |

**The log.** A plain queue would lose the last lines before a crash, which are the ones that matter. So the caller waits
for its line, but for 0.05 s at most, and not at all if another is still ahead. Past 1,000 waiting lines, further ones are
dropped.

**A tester's finding.** The first version used a `ThreadPoolExecutor`, and a tester, a model, showed that it could freeze a node for good. All executors share one lock in `submit`.
If the garbage collector runs there, and frees something that logs, as asyncio's failed tasks do, the line waits for the lock that its own thread holds. `SimpleQueue.put` may be entered twice, so the log uses that.
A relay's ledger process still writes its own log directly. It has three lines, all for damage or bugs.

**The store.** Noting each read showed more than the heads: a gateway also read at each checkpoint, on waking, and at each verdict. So `Resident` copies all of a follower's store, which spares a cache for each reader.
Its first version grew with the store for good, which `test_nothing_grows_under_steady_load_and_churn` caught. It now holds each table's newest 8,192 rows, which is eight weeks of heads. Past that, a read of all of them goes to the disk again,
as after the relays restart, and `test_nor_when_it_has_followed_the_ledger_for_months` is expected to fail. Damage to the file is found at a write or the next start, and no longer by a read. A host still looks on its loop for the files by which
its owner pauses it or changes its settings, which the kernel's cache answers.

**CI.** Its tests on real processes assume a disk that syncs within a second or two, and ran beside builds and
conversions that write gigabytes. They now run by themselves, after a `sync`. No test's limit, load or seed changed, but
they do lose that chance load. CI took 26 minutes on 24 cores, beside other work, where it had taken 13 on 32.

**A second bug in those runs.** `test_private_addresses.py` failed in two of three. A future is done before its callbacks
run, so a dial that came just as the last founder's name was found saw nothing left to wait for, and no decision. It was
refused as if the network were public. The dial now counts the answers itself.

**Tests.** `tests/node/test_stalled_log.py`, `tests/gateway/test_stalled_disk.py`, and
`test_a_dial_that_comes_just_as_the_last_look_up_ends_counts_its_answer`.

**The disk was probably not CI's cause.** With these fixes, and the real tests by themselves, one run passed and the next
failed the same two tests, with queries up to 10 s late. That time a probe was running. The virtual machine had about 90%
of its CPU stolen, and 30 ms of work took up to a second, while no sync that we looked at took over 0.8 s. So stolen CPU,
which we had dismissed, is the likelier cause. Those two tests can still fail on such a machine.

Stolen CPU has since been [reproduced](../why-ci-fails-at-times.md).
