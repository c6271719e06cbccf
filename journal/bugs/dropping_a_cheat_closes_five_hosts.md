# Dropping a cheat stopped a network of five

Status: fixed

Script: `dropping_a_cheat_closes_five_hosts`. Found by an independent tester, a model, whose part was suspected wrong answers and leaks.

**How it showed.** Four honest hosts served for one epoch after the fifth was dropped, and were then refused for good.

**Cause.** A pool that has had five jurors may lose one, but "has had" was read from the current pool, which leaves the dropped out.

**Fix.** It is read from the peak of members, which never fades below `min_jurors`. Reading it from usual, as the tester suggested, would only have
put the refusal off, since usual follows the four within a day.

**Test.** `test_a_network_of_five_serves_on_for_good_once_its_cheat_is_dropped`, which runs for 30 days.
