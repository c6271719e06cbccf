# Late blocks can hide an outage

Status: partly fixed

This is K7, known from [the project's own journal](../when-the-ledger-stalls.md). It has two halves.

**The sample, fixed.** After a halt a pool of over 64 is counted by a sample, which flattered it as often as not. With 105 of 300 hosts left, queries
were then served until doors found the dead. The ledger now counts two standard deviations more as silent.
`test_a_sample_that_flatters_a_large_network_gets_nothing_served` draws 30 such outages. About one in forty at the very limit still gets through. It
costs a refusal of up to 20 s after a halt, where under about 52% of usual are there.

**The leader, open.** A colluder who leads a late block can leave the doors' calls out, and the block still renews every lease. Calling a sample after
every late block would need no door's word. But a ledger that only limps, as on slow links, would then always be awaiting answers, and refuse queries
with all its hosts there. A leader could also stay just under whatever counts as late. The cure is for voters to refuse a block that leaves out calls
which they hold, as they do for answers. That veto took [five rules](../voters-guard-a-call.md) to make safe, and we did not build a second.

**Test.** `test_a_leader_who_leaves_the_calls_out_of_late_blocks_hides_no_outage`, which is expected to fail.
