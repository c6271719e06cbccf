# Seats took their own pause for slow links

Status: fixed

It has no script. We found it in tracing [the late return on 480 hosts](large-runs-were-not-repeated.md#the-trace). It came with the fix for [slow links](slow_links_halt_the_ledger.md).

**How it showed.** Half of the relays were paused for 35 s under load. Once they could vote again, their first block took up to 8 s more.

**Cause.** Busy links are closed about 6 s into a pause, so the heartbeats that wait on them are half a minute old when they are read. A waking seat took that for a round trip,
and so allowed 6 s more for each view. A leader that said nothing then held everyone up for that long.

**Wrong guess.** Simulations and idle relays hardly showed it, so we first put the whole delay down to the [wait for a recovery](one-dead-seat-delays-a-return.md). Their links carry too little to be closed, and their last heartbeats are recent.

**Fix.** A relay that has heard no one for 10 s keeps each peer's earlier round trip for the next 3 s, while it reads what waited. On 480 hosts, a quarter to a half of the views for the first block were timed for slow links before, and a tenth at most after.

**Test.** `tests/ledger/test_waking.py::test_heartbeats_that_waited_through_a_pause_do_not_make_links_look_slow`.

**Cost.** If links really slow down during a pause, the seat learns of it one heartbeat later.

**What is left.** Old heartbeats can still make a waking relay say for a few seconds that its clock is off. On 480 hosts, 9 to 23 of 48 relays also said that their disk took no writes.
We guess that a write's confirmation waited behind the backlog, and did not follow it.
