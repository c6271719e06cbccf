# Colluders who outlast a long decline keep cheats listed

Status: open

A tester, a model, found this with the real ledger, driven by hand.

**How it shows.** Of 200 members, 100 honest ones stay away for four weeks, and all 30 colluders remain. Then comes a night with 25 of the other 70. Plain answers are served, and it takes 27 jurors to suspend a cheat.
With 15 honest members left, colluders had five of them suspended, and none dropped.

**Cause.** Closing and verdicts go by usual and the peak, which have faded to about 100. Colluders are 30% of that.

**Attempt.** Held answers go by [the highest peak](../one-pool.md#a-long-outage), and are refused on such a night. The same rule would end this bug too. But it would refuse every query of a network that has really shrunk to a third,
and for good if its founders have left. No count tells the two apart, since the same members are present in both.

**Test.** `test_colluders_who_outlast_a_long_decline_keep_no_cheat_listed` is expected to fail.
