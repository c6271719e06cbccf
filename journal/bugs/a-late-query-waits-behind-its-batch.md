# A late query waits behind its program's slow batch

Status: partly fixed

T6 of [the loosened tests](../tests-loosened-in-0-5-0.md). It has no script.

**How it shows.** A program's 36 workers share few streams, and one more starts 2 s later. Its first query waits 84.6 s in simulation. Under 0.4.0 it waited under 10.

**Cause.** [A steady flow is served oldest first](../a-queue-that-waits.md), and nothing tells this query from the batch's.

**Fix.** A worker's next query never makes its flow larger than it has been. So we let a query that does go first, one at a time, if over 32 waited and no other did so within 1.5 s.

| In the queue's model | Before | With that rule |
|---|---|---|
| The late worker | 84.6 s | 3.5 s |
| Ten questions beside 150 workers on twelve streams | 53 to 55 s | 0 to 1 s |
| ... who think for 6 s between jobs | 50 to 55 s | The same |

**What is left.** Workers who think leave their flow below its peak, so a question beside them still takes its turn. We built three rules for that, and ran each in the queue's model.
150 workers share twelve streams, and ten questions come in each of eight seeds.

| Questions that waited under 10 s, of 80, if workers think for | 6 s | 5 to 7 s | A random time, 6 s on average |
|---|---|---|---|
| As it is | 2 | 4 | 6 |
| A query goes first if no worker is still expected back | 2 | 4 | 6 |
| ... if it comes at another time after an ending than most do | 77 | 4 | 6 |
| ... if no other that went first is open | 6 | 10 | 15 |

None was kept. Some worker is always expected back, so the first never applies. The second works only for pauses that are equal to within 10 ms. The third mostly picks a worker, and adds 4 s to the batch's median wait.

No rule on timing can work where pauses vary. Exchange a question with a worker that returns a moment later, and the queue sees just the same arrivals. Only the request can tell them apart, and
[another key or other settings](programs_with_the_guides_settings_share_one_queue.md) already do. `test_questions_pass_a_batch_whose_workers_think_between_jobs` is expected to fail.

**A bug that the rule uncovered.** At first it was taken out, because one of 581 queries in `test_a_club_serves_marked_answers_at_four_fifths_of_the_peak` then ended as `answer_unchecked`.
That answer had been shown, and had one of its two passes. The other two jurors were full, and shed its hearings by lot 16 times. Its case ended after 30 waits, or 183 s, while a juror had its hearing and the user had 37 s left.

That limit is for jurors who say for ever that they are at work, but an overload can outlast it too. Now a shown answer that has met a full juror or entry waits until its deadline, unless a juror has spoken against it. The load test is unchanged, and no query ends so.

**Cost.** If jurors stay full, or say so, such an answer fails at its deadline as `deadline_exceeded`, and its overdue case keeps its host out of use until then. The host still gets a probation, but the case goes on only if the lottery draws it.

**Tests.** `tests/gateway/test_batches.py::test_a_worker_that_joins_a_slow_batch_late_goes_first_only_once` fails without the rule. `tests/gateway/test_club_faults.py::test_a_shown_answer_waits_for_full_jurors_until_its_deadline` fails without the longer wait. Neither fix was run on real processes.
