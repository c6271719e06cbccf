# Spent calls hid an outage

Status: fixed

Script: `spent_calls_hide_an_outage`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** Five of six hosts napped eight times, answered each call, and then died. 45 s later all counted as present, and 16 of 16 queries
were served.

**Cause.** A door could open one call of a host in an epoch, to bound what a liar costs. Each nap spent one door's, and after five no one could call.

**Fix.** Only the last two of five doors to open a call are barred from opening another, and any door may join one. Three doors can always call, and
two liars can't take turns.

| Option | Why not |
|---|---|
| A call comes back after a lease | A liar is a door of 56% of hosts. At 3,000 hosts that is 168 forced renewals a block (computed), and hosts that nap faster still run out. |
| A call comes back if a second door joined it | Two liars, which 16% of hosts have, could call without end. Naps that only one door notices still spend all five. |
| **The last half of the doors are barred** | Chosen. It needs no new state. |

**Test.** `test_a_host_that_has_often_dropped_out_and_answered_is_found_when_it_dies` and `test_a_minority_of_its_doors_cannot_keep_a_host_answering`.

**Cost.** Three colluding doors, which 2.7% of hosts have, can keep a host answering calls. If they keep silent instead, and its two honest doors have
just spent theirs, its death is found by the ledger's own calls in an outage, or in the next epoch.
