# A long question waited behind all of another program's batch

Status: fixed

A tester, a model, found it at the gateway's limits.

**How it showed.** Beside 900 documents of 200 KB, six of six questions of 70 KB ended as 504 after 10 s. 0.6.0 served them.

**Cause.** Large requests were read one at a time, behind one lock that served them as they came.

**Fix.** Each program has a line, and they take turns, as at PDFs. A request that is not reached within 60% of a stated deadline gets 503.

**Cost.** Such a request might have been served in the rest of its time.

**Test.** `test_another_program_s_long_question_is_read_before_the_rest_of_a_batch`. The script holds.
