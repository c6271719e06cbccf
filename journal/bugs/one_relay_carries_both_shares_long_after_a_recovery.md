# One path carried both shares long after a recovery

Status: fixed

Script `one_relay_carries_both_shares_long_after_a_recovery`. Found by an independent tester, a model, who followed our lead that hosts stayed "linking to its doors".

**How it showed.** A recovery left one relay of six, and the other five returned. After 150 s six of eight hosts still had one door, and every share of their queries took one entry and that door.
The shares are sealed to the host, so no relay read a prompt. But the paths were not disjoint, and one relay's fault would have lost them all.

**Cause.** Doors are topped up only at a host's presence, and that comes once an epoch.

**Fix.** A host with under three doors announces a new key once the roster could give it more, and does so once for each gain. With under two, its status says what it lacks.
We didn't have the ledger furnish every host when a relay is listed: that block's work would grow with the roster.

**By design.** A request still takes one path twice while no other works, since [one working path is enough](../../docs/protocol.md#paths). The README's limits now say so.

**Test.** `tests/ledger/test_presence.py::test_a_host_gets_doors_again_as_soon_as_relays_return_after_a_recovery`.
