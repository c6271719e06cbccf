# Two recoveries never stopped each other

Status: partly fixed

Script `two_recoveries_never_stop_each_other`. We found it while checking [another fix](a_lost_recovery_stops_every_later_one_after_a_rollback.md).

**How it showed.** The founders recover one side of a partition, and later the other, which was some blocks behind. Each side saves a ban. They meet, and all four relays go on.

**Cause.** The earlier recovery ignored every block below its own. The later one looked only for blocks dated after its draft, which a branch shows only once it has stopped.

**Fix.** The earlier branch stops first. It then shows its first block since the later draft, and that stops the other.

| Rule | Without it |
|---|---|
| A recovery below ours counts if it was drafted after ours | Neither stops |
| A relay answers a recovery that it has given up with its own | Neither stops if only the earlier side dials |
| A branch with a recovery by today's founders counts though we have dropped our own recovery's block | One or both go on if they meet some hundreds of blocks later |
| A stopped relay repeats its block when it is shown the same recovery again | The later side goes on if one message is lost |

We added the last after the later side went on in one of two runs on real processes, where it had been paused. We did not trace that run, but a lost message does the same in simulated time. Three runs of three then held.

**Tests.** `tests/ledger/test_two_recoveries.py`, which also has the founders choose either side.

**Cost.** A recovery that was drafted by clocks far ahead, and then given up, stops a later one that is above it too, until the founders draft after that date.

**What is left.** If the later recovery is also the higher, or the earlier branch changed its committee over 32 times before the later draft, only the earlier branch stops. It says `forked`, and keeps its verdicts until it is given a link.
The first looks just like the founders' choice of a branch. To count blocks that descend from below that choice would let the caretakers of any branch that was ever given up stop the ledger, whatever the founders sign. We did not build that.
`test_a_recovery_that_is_both_later_and_higher_stops_too` is expected to fail.
