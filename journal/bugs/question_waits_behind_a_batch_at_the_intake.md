# A question waits behind another program's batch

Status: partly fixed

A tester, a model, found it. Its script is `question_waits_behind_a_batch_at_the_intake`. It came with [the fix for bursts](a-burst-ends-late.md).

**How it showed.** Just after one program sent 900 documents, 5 of another's 12 questions with a deadline of 4 s were refused. 0.5.0 refused none in that run.

**Cause.** All programs' requests waited to be parsed in one line, before the fair queue.

**Fix.** There is a line for each sender, and for each power of two of the deadline. The lines take turns.

Programs with the same headers are told apart by the model, limit, temperature and `stream`, which are looked for in the first and last 256 bytes of the unparsed body. A sender gets at most four such lines.

**Still open.** The script still fails on crowded cores, though its control holds. In each of two runs, 3 of 12 questions were refused. Beside the second, 0.5.0 refused 6. These are the queue's refusals, at half time.
By the code, the batch fills the queue's window, in which no place is kept for another flow. Nothing was tried for that either.

**Test.** `test_another_programs_question_is_let_in_before_the_rest_of_a_batch`. `test_a_question_is_not_refused_for_a_window_that_another_flow_has_filled` is expected to fail.

**Cost.** Less of a burst with a very short deadline is served. In five runs of `fixed/deadline_missed_in_burst`, side by side on crowded cores, 24 to 50 of 1,000 completed, against 32 to 64 before. None was late.
One of the five failed the script, since none of its burst of 60 completed. None did so before.

**What failed.** At first a request was let in if its turn came just as its wait ran out. Then 0 to 28 completed in seven runs, against 13 to 48.
