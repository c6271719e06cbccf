# Looking for needless code in the ledger, the node and the commands

**Problem.** The source had grown in every release. `ledger`, `node`, `cli` and `net` had 21,000 lines, and the aim was to take out 2,000 without packing lines, cutting comments,
or losing a behaviour, a safety rule or a stored format.

**That aim was missed.** Reading nearly all of that code found 220 lines, and breaking the circles of imports cost 50.

## What each step saved

| Step | Lines |
|---|---|
| Gateways [apply heads as they arrive](reading-the-roster.md) | 130 |
| One way each to read a doubtful transaction, check an invitation, change a record that may be off the roster, and find a past committee | 24 |
| The ledger and `hearthnet network` share one rule for a needless vote | 23 |
| A folder asks its own node and reads its own store, and two protocols for a ledger became one | 19 |
| `filelock` in place of our two halves of a lock | 16 |
| An error class that nothing caught | 4 |
| Three circles of imports, each broken by a protocol. The fourth went with a redesign of audits | -50 |

**The merged rules decide as before.** `decrees.objection` holds each condition that a roster can show, and `applies` adds the two that only relays can: who is barred, and which absent nodes an operator has.
The command used to repeat the first kind, and had missed the limit on models. A checkpoint is now compared with the committee that the archive rebuilds from a hand-over's keys, and not with the digest
in its head. A hand-over is stored only once those two agree.

**The lock.** We use `filelock.lock_descriptor`, and not its `FileLock`, since a relay's second process must inherit the descriptor, and the file must keep the holder's id.
It has no shared lock, so two commands that asked at once took each other for the node. They now take turns under the folder's lock. Importing it took 30 ms. Its Windows half was not run.

**The circles.** import-linter's `acyclic_siblings` takes a package for one module, and so reported 11 more edges that close no circle of files. A [test](../tests/test_imports.py) checks modules instead.

## What saved nothing

| Search | Found in those four packages |
|---|---|
| vulture, and a count of each name's uses outside the lab | No dead function |
| Parameters that no call passes | One |
| Repeats of four lines or more | Only imports, signatures and lists of fields |
| Coverage of most of their simulated tests | 98% of the ledger's statements. The rest are errors, or belong to features that are tested elsewhere |

Several mechanisms look like duplicates. Each has a case that the other lacks. These were read, and not removed on trial.

| This | Seems to repeat | But alone covers |
|---|---|---|
| Marks and the floor | Witnesses | A vote to finalize a block that no host has seen |
| The test for copied folders | Witnesses | People who restore their hosts with their relays |
| `branches`, and outcasts | A head's `Past` | Two branches that no member host links, and heads of earlier releases |
| Lineage | Receipts | A host that started from a link or lost its store |
| Tallies of old checkpoints | Receipts | Verdicts that a node knows only by a snapshot or a link |
| Seats' own calls | The sample after a halt | A block that is late by under a lease. A sample there would refuse queries after each slow block |
| A block's `Capacity` | The leader's time for vetting | Slow links, and voters who are slower than the leader |
| `leave`'s own check | The node's | A node that is stopped |

`status`, `doctor`, the page, the log and `/health` already show one function's result. Using `Alarm` for every timer that is set again would save about 25 lines (estimated), and was not done.

## What limits more

The code is large because it keeps many promises, and not because it repeats itself. More would take giving one up. These are estimates.

| Give up | Lines |
|---|---|
| Resuming folders of 0.1.0 to 0.3.0 directly, where they could pass through 0.4.0 | 200 |
| What `status` says of trees, and of how many people can be off | 200 |
| `recover`'s account of the verdicts that this machine has seen | 220 |
| `hearthnet chat` | 280 |
| Short forms of changes, and resting | 300 |
