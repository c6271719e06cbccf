# Late blocks can hide an outage

Status: partly fixed

This is K7, known from [the project's own journal](../when-the-ledger-stalls.md). It has two halves.

**The sample, fixed.** After a halt a pool of over 64 is counted by a sample, which flattered it as often as not. With 105 of 300 hosts left, queries
were then served until doors found the dead. The ledger now counts two standard deviations more as silent.
`test_a_sample_that_flatters_a_large_network_gets_nothing_served` draws 30 such outages. About one in forty at the very limit still gets through, so
`test_no_sample_gets_a_network_served_that_is_one_juror_short` is expected to fail. The margin costs a refusal of up to 20 s after a halt, where under about 52% of usual are there.

**The leader, mostly fixed.** A colluder who led a late block could leave the doors' calls out, and the block still renewed every lease.

Calling a sample after every late block would need no door's word. But a ledger that only limps, as on slow links, would then always be awaiting
answers, and refuse queries with all its hosts there. A veto like the one for answers took [five rules](../voters-guard-a-call.md) to make safe, because
colluders can choose which voters to show an answer to.

But seats are doors too, and in an outage each has calls of its own. So a voter refuses a block that is over three intervals late and leaves out a call
which it made itself, two seconds or more ago. No one can plant that. It then sends the call to every seat, and it objects three times a height at most,
so full blocks or lost offers can't halt the ledger.

On whole simulated nodes, 14 of 20 hosts died while three of seven relays paused for 9 to 11 s:

| The late block's leader | Before | Now |
|---|---|---|
| Honest | Refused, 0.2 s after the pause | The same |
| Leaves the calls out | Served on | Refused after 1.5 s |

**Tests.** `tests/ledger/test_late_blocks.py`. It replaces a test on the state machine alone, which had no voters.

**Cost.** An honest leader of a late block who never got the calls loses its view.

**Still open.** It takes a third of the seats to object. If over half of them were paused themselves, too few have calls, and a colluding leader still
wins one lease. That case of `test_leaders_who_leave_the_calls_out_of_a_late_block_hide_no_outage` is expected to fail.
