# Two branches met, and neither stopped

Status: fixed

Script: `two_branches_meet_and_neither_stops`. Found by an independent tester, a model.

**How it showed.** Five relays had started a second branch. The sixth, which held a ban, came back a few blocks lower, and no one reported a fork.

**Cause.** Only the higher side showed its block. The sixth couldn't check that, since its committee had changed after the branches parted. Its own
hand-over, which the five could check, was never sent.

**Fix.** A relay that has asked four times in vain for the next block shows its blocks to those ahead of it too. It shows up to four recent
hand-overs, since only the first after the parting can be checked.

**Test.** `test_a_lone_relay_that_is_behind_stops_a_branch_whose_blocks_it_cannot_check` in `tests/ledger/test_longer_branch.py`.
