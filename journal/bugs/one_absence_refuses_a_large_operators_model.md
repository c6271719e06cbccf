# With 19 of 20 honest hosts up, a model is refused

Status: fixed

Script: `one_absence_refuses_a_large_operators_model`. Found by an independent reviewer of this release's jury fixes, a model.

**How it showed.** Of five honest people, one ran all 16 hosts of a model, and four each ran a host of another. One of the four stopped theirs. Then 10 of 10 queries for the first model
were refused as `no_jury`, in two runs of two on real processes. 0.3.0 serves them, and so does 0.4.0 with 15 hosts in place of 16.

**Cause.** It is a cost of [the rule that 15% of the peak condemn no host](colluders_under_15_percent_suspend_at_night.md), which we had missed. The peak includes the accused's
own fleet, which can't sit on its jury. So four votes are needed of three voters, and a host that can't be convicted is not served. A volunteer who adds machines can thus shut their
own model. On a book driven by hand, 23 hosts beside four others are refused with everyone up, and 22 are served.

**Fix.** While over two thirds of the peak are present, a quorum that is every voter suspends, however few they are. So the fleet is served. A drop takes what it took.

Those three voters are 15% of the peak, and may all collude. But they could already shut the whole fleet out, by leaving. What they must not gain is a way to close the
network. Each suspension lowers the number present, so the exception ends at two thirds, and even if they then leave, over half are left.

We first thought of asking that the voters be a quorum of all other operators' hosts at the peak. The ledger keeps no such number, and part of the fleet being off would have looked like a night.

**Tests.** In `tests/ledger/test_framing.py`: `test_a_large_operators_hosts_are_served_while_one_of_four_others_is_away`, with up to 60 hosts, and
`test_the_few_who_judge_a_large_fleet_drop_none_of_it_and_close_no_network`.

**Cost.** All of a fleet's few voters can together have a third of the network suspended, and one of them can block a suspension. With a third of the peak away the fleet is still refused.
[The design's page](../one-person-needs-a-second.md) has the figures.
