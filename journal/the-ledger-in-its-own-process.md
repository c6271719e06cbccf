# The ledger in a process of its own

Replaced by [the ledger's lane](the-ledgers-lane.md), in which the process has its own links and store.

**Problem.** A relay executed blocks, checked pairings and took snapshots on the loop that forwards queries. The aim was no step over 10 ms,
with 151 seats and 3,000 hosts.

**Measured** on real processes at commit `ff30101`: 151 relays, 23 of them Byzantine, 3,000 idle hosts and 120 s epochs, for 250 s on a busy 32-core machine.
Both designs ran in the one network, on four relays each. A step is the forwarding thread's CPU time between two ticks of a 1 ms timer.

| | In the forwarder's process | In a child |
|---|---|---|
| Longest step | 57 ms | 5.4 ms |
| Steps over 10 ms, for each relay | 45 to 51 | 0 |
| CPU of an idle relay, both processes | 17.8 ms/s | 23.5 ms/s |
| Memory (PSS) | 58 MB | 83 MB |

Both already had passes off the ledger and remembered forgers, so those two changes were not enough. Their gains by themselves weren't measured.

A second run, at commit `a291180` with a third of the heartbeats, met a saturated machine (load about 70). The longest step was 186 ms against 32 ms, and each relay
had 89 to 104 steps over 10 ms against 3 to 9. CPU was 28 against 35 ms/s. A step there may hold many callbacks that had queued up, and not only the ledger's. So the
10 ms bound is shown only where the machine has room, and what fewer heartbeats save is not shown.

With a 10 s lease and ten relays, a killed child was back in 1 s. When every child was frozen, leases ended after 8.7 s, queries were refused, and the relays were ready again after 18 s.

| Option | Why not |
|---|---|
| Slice the long steps | Not built. Execution, turns, snapshots and catching up would each need it, and a pairing can't be sliced. |
| A thread | Not built. The forwarder gives up the interpreter's lock at every cipher and system call, and would wait for it each time. |
| A child with its own links and port | Not built. Volunteers would forward two ports, and every follower would hold twice the links. |
| A child that opens the store | Not built. A hung or orphaned child could write beside its successor. |
| A child with nothing but a pipe | Kept. Each read of the store is a round trip. |

The child is forked and not started anew, which saves the imports' time and memory. It closes every inherited file first. Its memory does
keep a copy of whatever keys the relay had at the fork, until it ends. It takes its wall clock from the parent.

An exception in the child ends only its step. Ending the process would be cleaner, but then one message that meets a bug restarts every member at once.
