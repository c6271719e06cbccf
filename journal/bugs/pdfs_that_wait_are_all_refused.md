# Once PDFs waited 20 s, almost none was read

Status: fixed

A tester, a model, found it under load.

**How it showed.** With about 20 workers, a batch got 0 to 10 answers in its last minute, where five workers got 25.

**Cause.** One timeout covered the wait and the reading. Each file reached the head of the line just before its time was up, and its process was killed half way.

**Fix.** A reading that has begun is finished and kept, so the retry finds it. A request that states a deadline waits for 60% of it. Programs take turns. The script's batch got 25 answers in its last minute (one run).

**Cost.** A file whose client has left still takes its 10 s of processor time at most. A paused reader holds the others up for 120 s.

**Test.** `test_a_reading_outlasts_its_request_and_serves_the_retry`, `test_a_file_waits_for_its_turn_by_its_request_s_deadline` and `test_a_reader_that_stays_paused_gives_up_its_turn`.
