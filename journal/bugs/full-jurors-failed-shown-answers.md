# Full jurors failed answers that had been shown

Status: partly fixed

A tester, a model, found it by [marking every answer](../convictable-or-checked.md#what-it-costs) in a simulated club. Another traced it. It was never released.

**How it showed.** Six people sent only JSON or raw completions. With one host off, at 30% of the peak's load, a tenth of honest queries streamed their text and then ended as `answer_unchecked`. 0.4.0 failed none.

**Cause.** The operators of a gateway's entries may not read, so each answer had two or three readers and needed two. A slow one fell behind, and its lane for that host overflowed. It declined with the same
word as for an answer that it can't grade. So the gateway saw no finding on its way, and gave the case up after 30 s. That also put the host back in use, which kept the lane full.

**Fix.** Such a juror now says `Full`. If the answer has been shown, that counts as being at work, and the hearing is sent again as before. Meanwhile the overdue case keeps the host out of use, so further queries
wait or are refused before any text. A liar gains nothing, since it could already say that it was at work, and 30 waits end either.

Prompts had 1,000 tokens and answers 300. Each row sums four seeds.

| Hosts and load | Version | Completed | Refused | Failed after their text | p99 to the end |
|---|---|---|---|---|---|
| 5 of 6, 30% | Before | 542 | 14 | 67 | 62 to 139 s |
| | After | 581 | 42 | 0 | 107 to 135 s |
| 6, 50% | Before | 972 | 15 | 4 | 22 to 62 s |
| | After | 976 | 15 | 0 | 22 to 62 s |
| 6, 100% | Before | 1,186 | 717 | 71 | 44 to 56 s |
| | After | 1,289 | 685 | 0 | 44 to 76 s |

**What else we tried,** on one seed of each row. Lanes of 60 also failed none, but let strangers queue six times as much ahead of prompts. Making every query wait for jurors' room as well completed
no more. Waiting also for answers that were not shown completed 325 for 259 at full load, and the same in the other rows. Those start over and failed none, and the change would reach every tool call, so we left them.

**What is left.** Such a club still [has less room](slow-jurors-fill-up-first.md) than in 0.4.0. At 80% of the peak it refuses 56 of 278, where 0.4.0 refuses none. The later, more patient queue absorbs those 90 s, and made the test pass with the bug still there: over 300 s, 343 of 954 are refused. So the test now runs for 180 s.

**Tests.** In `tests/gateway/test_checked_load.py`, `test_an_answer_that_was_shown_waits_for_jurors_who_are_full`. `test_a_club_serves_marked_answers_at_four_fifths_of_the_peak` is expected to fail.

What is open here is K80 of the list for 0.5.0. No further fix has been built since.
