# With 19 of 20 honest hosts up, a model is refused

Status: open

Script: `one_absence_refuses_a_large_operators_model`. Found by an independent reviewer of this release's jury fixes, a model. **No fix was tried:** it was found just before the release.

**How it showed.** Of five honest people, one ran all 16 hosts of a model, and four each ran a host of another. One of the four stopped theirs. Then 10 of 10 queries for the first model
were refused as `no_jury`, in two runs of two on real processes. 0.3.0 serves them, and so does 0.4.0 with 15 hosts in place of 16.

**Cause.** It is a cost of [the rule that 15% of the peak condemn no host](colluders_under_15_percent_suspend_at_night.md), which we had missed. The peak includes the accused's
own fleet, which can't sit on its jury. So four votes are needed of three voters, and a host that can't be convicted is not served. A volunteer who adds machines can thus shut their
own model. On a book driven by hand, 23 hosts beside four others are refused with everyone up, and 22 are served.

**What a fix must keep.** Those three voters are 15% of the peak, so they may all collude. Serving the fleet trades against
`test_three_of_twenty_condemn_no_host_whose_operator_runs_most_of_the_others_that_are_up`. More hosts of other operators end the refusals.

**Test.** `test_a_large_operators_hosts_are_served_while_one_of_four_others_is_away` in `tests/ledger/test_framing.py` is expected to fail with 16 hosts, and passes with 15.
It has one model, and shows that none of the fleet is served.
