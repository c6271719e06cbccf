# An answer that ended in a short outage of jurors was lost

Status: fixed

Script: `answer_that_ends_in_a_two_second_outage_is_lost`. Found by an independent tester, a model. It came with [an earlier fix](answers_complete_while_their_model_is_refused.md), and 0.3.0 doesn't have it.

**How it showed.** Three of six hosts restarted. Each answer whose last token came in those two seconds failed as `no_jury`, whole and right, while new queries waited and were served.

**Cause.** Completion failed at once for want of a jury, where every other outage has a grace.

**Fix.** It waits 10 s, as for a lease. That gave the lottery's one juror time to pass an answer whose host had no jury, which a test noticed. Such a pass no longer stands in for a jury.

**Test.** `test_an_answer_that_ends_in_a_short_outage_of_jurors_waits_for_them`.

**Cost.** In a long outage such an answer fails 10 s later.
