# Colluders under 15% had an honest host suspended at night

Status: fixed

Script: `colluders_under_15_percent_suspend_at_night`. Found by an independent tester of this release's fixes, a model.

**How it showed.** Of 14 hosts six stayed up: two colluders, one other, and three of one honest person. The two suspended one of the three, which closed the network.

**Cause.** [The lower bar for nights](colluders-block-convictions-at-night.md) had a floor of 15% of the peak, scaled by the jury's share of those present. That
suits a jury drawn by lot. This one was small because the accused's own operator is left out, and every colluder still sat.

The tester also noted that a quorum had no floor at all, as in 0.3.0. That proved worse than it read. With 13 of 20 hosts up, ten of them one person's, three colluders
were the whole jury of those ten, and **dropped** them for good.

**Fix.** Fewer than a quorum must be over 15% of the whole peak, unscaled. And where a jury is all of its pool, a suspension or a drop takes over 15% of that pool's
peak, quorum or not. Admissions keep the plain quorum, since newcomers are how a shortage ends.

The scaled figure stays for the passes that release a held answer. There the host is itself a colluder, so the hosts that are left out are colluders too.

**Tests.** In `tests/ledger/test_framing.py`: `test_15_percent_of_the_peak_have_no_host_suspended` and
`test_three_of_twenty_condemn_no_host_whose_operator_runs_most_of_the_others_that_are_up`.

**Cost.** A host is not served while other operators' voters are no more than 15% of the peak. The others' hosts are. With several models, the lower bars seldom
apply, since all colluders may have been drawn into one pool.
