# A burst of lists was taken for a stale backlog

Status: partly fixed

An independent tester, a model, found it with the script `burst_of_lists_is_taken_for_a_stale_backlog`. 0.5.0 has it too.

**How it showed.** A program sent 56 lists of 128 prompts at once, and then one question a second. Between 16 and 33 lists were refused, under 15 s into their 600.

**Cause.** The gateway took 8 s to let the burst in. Its queue so seemed to grow while it was slow, as in an overload, and the questions seemed to show that overload's end.

**Fix.** Whether a query came while its queue was slow goes by its request's arrival. In the test, none of the burst is refused, where 450 were.

**What remains.** A question that comes within a second or two of the burst's last query, before an answer has left a place, counts as growth and is refused as stale, as it was before.
I also dated growth by arrival, and took that out: the same two questions were refused, since they do arrive late. Merely sparing them could leave them behind the whole burst.

**Result.** In two runs of the script no list is refused in its 20 s, and one question of 40 is.

**Cost.** A program's questions compete with a burst that used to be dropped. They took up to 4.8 s.

**With no question.** Once, before the fix, the tester saw 21 of 45 lists refused for the processor after 12 s. Of the queue's rules, only this one refuses for that cause so early, with places free.
A burst that is let in unevenly shrinks for a while, and its own last queries then play the questions' part. In the queue's model that refuses 529 of 2,420 when dated as before, and now none.
Three real bursts of 45 lists, with up to two busy loops on the gateway's core, lost none in 24 s. They had no such dip either.

**Tests.** In `tests/gateway/test_slow_intake.py`, the first fails without the fix, the second is expected to fail, and the third has the uneven burst.
