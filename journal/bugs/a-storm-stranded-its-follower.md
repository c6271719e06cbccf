# A simulated storm left its follower with only dead entries

Status: fixed

`hearthnet lab run ledger-lopsided --runs 150` showed it, in a run by a model. It has no script. The fault was the simulator's, and no node's code changed.

**How it showed.** Seeds 31, 68, 121, 133, 142 and 149 ended in "no progress", and 90 and 147 in "lost verdict". Each time only the follower was behind. No seed broke under 0.5.0.

**Cause.** A simulated follower draws three entries among all relays' machines as it starts, and never dials again. At its end a storm kills one machine of each pair of twins. In all eight seeds the follower's three entries were such machines, so nothing could reach it. In 90 and 147 it drew them at its restart, when they were already dead.

Under 0.5.0 every relay of this story had a seat, which kept the twins few. Since seats became single, up to six relays have none. They cost the adversary no vote, so all become twins, and there are up to seven pairs.

A real gateway dials again, and looks to other relays: `tests/overlay/test_scouts.py::test_a_gateway_cut_off_from_all_its_entries_follows_the_ledger_through_other_relays`. These stories don't run that layer.

**Fix.** If all of the follower's entries are dead, one link moves to the twin that stays, which has the same key and still forges verdicts. The other two stay silent. The referee, its limits and the faults are as they were. Doubling only seated relays would also have ended it, with a weaker adversary.

All 150 seeds now pass. The other 142 print the same figures as before, and the eight are served again after 1.25 to 13.5 s.

**Test.** `tests/lab/test_ledgersim.py::test_a_follower_whose_entries_are_all_twins_that_die_is_served_by_one_that_stays`.

**Cost.** None.
