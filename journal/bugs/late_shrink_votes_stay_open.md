# Late `shrink` votes opened a second vote

Status: fixed

Found by an independent tester, a model, with the script `late_shrink_votes_stay_open`, which now holds.

**How it showed.** Six founders ran `shrink --hosts 5` with six hosts up. The fourth carried it, and the last two votes stayed open.

**Cause.** Those present raise the peak again at once, so the order always seemed to change something.

**Fix.** It is judged by the sizes that would then result.

**Test.** `test_late_votes_to_shrink_below_those_present_open_no_second_vote` fails without the fix.
