# A node lists a verdict only once it has held a lease with it

**Problem.** A relay that missed a recovery may hold certified blocks which the founders gave up. If it returns and reaches no survivor, it
[passes them on](bugs/stopped_relay_feeds_its_lost_branch_to_others.md). A node that was starting then listed a forfeited ban, under a number that the real ledger gives to another verdict.

| Option | Result |
|---|---|
| The relay holds old blocks back for 5 s | In 0.6.0. It covers a slow dial, and not a partition |
| The relay gives followers nothing until it has resumed | Tried for 0.6.0. In an ordinary halt, a host that had missed a ban still lacked it after 120 simulated seconds. So it could neither bear witness to that ban, nor keep a recovery from losing it |
| The relay gives them nothing until witnesses confirm its head | Not built. Only seats ask witnesses, so other relays would serve no one in a halt. With few hosts left it is the last option again, just when founders need every copy. And hosts that missed the recovery would confirm the relay, which is likely after one on a lowered number |
| **The follower takes the blocks, and lists their verdicts only once it has a lease** | Chosen |

The first three ask the relay to know something that it can't. But the follower already has a test that no stale relay passes: a lease needs a new block with the follower's own nonce, and so a committee that still runs on that branch.
Queries have always waited for that. `/verdicts`, the gateway's page and a host's report that it is banned did not.

The node still fetches and stores the verdict, shows it to relays as a witness, and counts it in `recover sign`. It also stores how many verdicts it had at its last lease. So a restart neither reveals the rest, nor hides what it had listed.
A command that is to recover a halted branch lists all of it.

**Cost.** In a halt, a node answers 503 for a true verdict that it has fetched since its last lease. Nodes that saw the verdict while the ledger ran still list it.

**What it doesn't cover.** A node that had a lease on the given-up branch lists its verdicts until it hears of the recovery. They were saved when it saw them. The counts in `/status` and `/network` still include all that the node holds, since `recover` reads the first.

The 5 s stay, since a follower that takes those blocks must later go back, and one that has already served needs a new link for that.

## What a tester found

A tester, a model, had a misled node lose its store and then restart. The count was lost with the store and not written again, so the node took itself for an upgraded one, and listed the forfeited ban. It now writes the count whenever its store lacks it.
