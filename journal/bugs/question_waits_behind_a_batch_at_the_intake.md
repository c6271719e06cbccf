# A question waits behind another program's batch

Status: fixed

A tester, a model, found it. Its script is `question_waits_behind_a_batch_at_the_intake`. It came with [the fix for bursts](a-burst-ends-late.md).

**How it showed.** Just after one program sent 900 documents, 5 of another's 12 questions with a deadline of 4 s were refused. 0.5.0 refused none in that run.

**Cause.** All programs' requests waited to be parsed in one line, before the fair queue.

**Fix.** There is a line for each sender, and for each power of two of the deadline. The lines take turns.

Programs with the same headers are told apart by the model, limit, temperature and `stream`, which are looked for in the first and last 256 bytes of the unparsed body. A sender gets at most four such lines.

**A second cause.** With the intake's lines, the script still had 3 of 12 questions refused in each of two runs, and 0.5.0 had 6 beside the second. These were the queue's refusals, at half time: a batch can fill its window.
Each flow now has one place, however full that is. The script then held in two runs, but so it did in two beside them without this rule, so only the test shows the gain.
In an earlier run without it, one question met the entries' limit for one address, which the batch had used up. That true refusal can still come. Programs with the same settings too [share a turn](programs_with_the_guides_settings_share_one_queue.md).

**Test.** `test_another_programs_question_is_let_in_before_the_rest_of_a_batch` and `test_a_question_is_not_refused_for_a_window_that_another_flow_has_filled`, which fail without the fixes.

**Cost.** Less of a burst with a very short deadline is served. In five runs of `fixed/deadline_missed_in_burst`, side by side on crowded cores, 24 to 50 of 1,000 completed, against 32 to 64 before. None was late.
One of the five failed the script, since none of its burst of 60 completed. None did so before.

**What failed.** At first a request was let in if its turn came just as its wait ran out. Then 0 to 28 completed in seven runs, against 13 to 48.
