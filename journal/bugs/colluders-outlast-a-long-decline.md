# Colluders who outlast a long decline kept cheats listed

Status: fixed

A tester, a model, found this with the real ledger, driven by hand.

**How it shows.** Of 200 members, 100 honest ones stay away for four weeks, and all 30 colluders remain. Then comes a night with 25 of the other 70. Plain answers are served, and it takes 27 jurors to suspend a cheat.
With 15 honest members left, colluders had five of them suspended, and none dropped.

**Cause.** Closing and verdicts go by usual and the peak, which have faded to about 100. Colluders are 30% of that.

**At first** only held answers went by [the highest peak](../one-pool.md#a-long-outage), and were refused on such a night. We held that rule back from the rest, since it refuses every query of a network that has really shrunk to a third,
and for good if its founders have left. No count tells the two apart, since the same members are present in both.

**Fix.** Juries and shortages now use [that peak too](../one-peak.md), at that cost.

**Test.** `test_colluders_who_outlast_a_long_decline_keep_no_cheat_listed`.
