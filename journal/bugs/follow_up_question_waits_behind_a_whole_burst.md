# A follow-up question waited behind a whole burst

Status: fixed

A tester, a model, found it with `follow_up_question_waits_behind_a_whole_burst`. Our fix for [slow batches](a-slow-batch-goes-out-of-order.md) caused it, before any release.

**How it showed.** Beside 300 queries that were sent once, a chat with the same key asked short questions. About one in ten went to the back, and was refused after 18 s.

**Cause.** A query kept its turn if it came within a second of the first ending since the last arrival, as a worker's next job does. But each question began that count anew, so its own answer, or any of the burst's, could be that ending.

**Fix.** A query that goes first fills no place of the burst's. After it, no query counts as a replacement until one has joined the back of the queue. In a pool of workers the next does, since it comes while the first is still open.

**Cost.** A chat's first question still waits its turn if it comes within a second of the burst's first ending.

**Tests.** `test_follow_up_questions_do_not_wait_behind_a_burst_of_their_own_flow`. Two drafts passed without the fix: it takes answers of well under a second.
`test_a_worker_that_joins_a_slow_batch_late_goes_first_only_once` shows that a worker doesn't keep the favour.
