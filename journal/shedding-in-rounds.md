# Shedding in rounds

Replaced by [a queue that waits](a-queue-that-waits.md).

## Problem

[A gateway's queue](waiting-at-the-gateway.md) lets a batch job wait, and sheds an overload. But while it refuses, both look steady. Four fixes had each added a rule:
for [a steady batch](bugs/steady_batch_is_refused_for_good.md), [light users](bugs/tool_calls_stay_slow_after_overload.md),
[a batch after an overload](bugs/batch_after_an_overload_is_shed.md) and [workers that sleep](bugs/batch_that_obeys_retry_after_is_refused_for_good.md).
The last kept a count of sleepers, which [a fifth kind of batch](bugs/batch_that_requeues_is_refused_for_good.md) upset.

## The rule

A pool of workers keeps its number of open queries while none is refused. So the queue refuses for a round, stops, and looks at that number alone. If it rises or falls, another round follows.
A refused request that comes again is never growth. The first trial also has room for as many as were open before the queue grew. No one is counted while asleep, and no due time is kept.

It is three phases in `Shedding`. That is no less code than before, since when to begin a trial proved as hard as the trial. Small queues, lapses and second tries no longer have rules of their own. A new batch that finds the queue empty still has one.

## Options

The model is that of `tests/gateway/test_queue.py`, with answers of 3 to 5 s. Each kind of batch ran 24 times: 12, 80 or 300 workers, started at once or over 30 s, on four seeds.
The figure is how many runs were still refused 200 s after nine extra queries. Overloads came at random for 60 to 80 s, on twelve seeds.
The last three columns were run on a first draft, which lacked the changes under [what went wrong](#what-went-wrong).

| | Before | **Returns are no growth** | Returns all wake, or none does | Any refusal excuses one more | That, in every sixth trial |
|---|---|---|---|---|---|
| Workers go on at once, retry as told, or back off by themselves | 0 | 0 | 0 | 0 | 0 |
| Requeue the job | 4 | 0 | 0 | 0 | 0 |
| Retry, and then requeue | 0 | 0 | 4 | 0 | 0 |
| Think for up to 2 s between jobs | 4 | 0 | 1 | 8 | 0 |
| Sleep, and take another job | 16 | 10 | 16 | 0 | 0 |
| Retry, and all send one prompt | 14 | 7 | 16 | 0 | 1 |
| Five times capacity: longest queue | 318 | 320 | 307 | 1,106 | 652 |
| Twice or five times: last slow query after its end, s | 5 to 55 | 6 to 12 | 5 to 10 | 5 to 68 | 5 to 12 |
| Twice, from clients that retry twice: the same | 56 to 69 | 56 to 89 | 51 to 65 | 49 to 62 | 66 to 89 |
| Five times, from those | 66 to 75 | 32 to 81 | 60 to 72 | 57 to 70 | 19 to 77 |

The last two columns cure every batch, and the first of them needs no memory of requests. But such a trial lets 10 s of a true overload's excess queue up. A slow network
takes a minute to work that off, and service must return within 15 s. So [two kinds of batch](bugs/workers-that-nap-are-refused-for-good.md) are left.

## What went wrong

- **Trials began just after an overload had ended,** since its last refusals completed a round, and the backlog was then served. The fault tests of full jurors and full streams failed.
  Twice we made a round's end depend on how many refusals had come between arrivals. Each passed one of those tests and failed another, since streams end in waves and a slow network refuses few.
  What does change at once is the pace of arrivals. With that rule, and rounds that double, twelve runs on four seeds all kept the tests' limits. The old rules had missed them in three of eight.
- **Workers that sleep and take another job got worse,** 23 runs of 24, until the first trial had room for the batch's earlier size.
- **That room made light users' trials long,** and many were in one when an overload ended. Tool calls were then slower than before, with medians of up to 25 s.
  A round now ends only after eight queries in a row that each returned, or came within a second of an ending. A light user's seldom do.
- **A fall was measured from the peak, with the same allowance as a rise.** Workers that think between jobs then failed 8 runs of 24. From a peak the swing is twice as far.
- **Eight open queries, of which none had waited, were taken for a new batch.** They can all be out being declined. It now takes eight arrivals.

## Cost

Clients that retry keep an overload going after its cause has gone, and a trial lets their returns queue. At twice the capacity that lasts up to 20 s longer than before, and the longest queue is nearly twice as long.
A batch that starts slowly may be shed for up to 40 s after its last worker has joined, and an overload that ends during a trial is still worked off late.
A light user is shed for up to a minute after the last refusal, and not 10 s, unless two queries are served.

## More room in a trial

Testers, who were models, then found batches that stay refused [after an overload](bugs/batch_begun_at_once_never_recovers_from_an_overload.md), or [if they pause between jobs](bugs/batch_that_pauses_between_jobs_is_refused_for_good.md).
In all of them, refusals send workers away, and a trial takes their return for growth. We tried one rule for all: every trial has room for the number that were open before the queue grew, and for what the network serves in a few seconds.
It was to stay only if nothing got worse. None of its forms did.

The runs are of the same model. An overload counts as late if no query that came in the next 15 s got a host within 3 s. Late ones are on four streams, which serve one query a second.

| The earlier size holds | **In the first trial** | In every trial | In the first, and for 15 s of later ones | For 15 s of any |
|---|---|---|---|---|
| Sleepers stuck after an overload of 30 s, of 12 | 12 | 0 | 0 | 0 |
| Those that sleep up to 30 s, after nine extra queries | 0 | not run | 0 | 10 |
| Late, of 60: a burst of 25, then twice the capacity | 3 | 8 | 6 | 6 |
| A burst of 60, then five times | 2 | 7 | 7 | 7 |
| Five times, then twice | 1 | 12 | 3 | 3 |
| A burst of 200, then twice | 11 | 11 | 11 | 2 |

The last two forms also forget the size once a trial fails after its 15 s. The next table adds the second part to the second column, with other batches, of which half start slowly, and overloads on 40 streams.

| Seconds of service that a trial may grow by | **Today's rule** | 0 | 4 | 8 |
|---|---|---|---|---|
| Stuck, of 12: 4 s between jobs | 1 | 1 | 0 | 0 |
| Up to 2 s between jobs | 0 | 1 | 3 | 3 |
| Sleepers, or one prompt, each | 6 | 6 | 6 | 6 |
| Longest queue at 1.2 times the capacity | 80 | 80 | 109 | 151 |
| At twice | 136 | 136 | 162 | 202 |
| Tests of the queue and of batches that fail | 0 | 0 | 0 | 1 |

Each part passed its script, on real processes, once. But until its sleepers are all awake, a batch sends just what an overload would. Whatever room they get, an overload fills, and [leaves behind](bugs/an-overload-that-ends-in-a-trial.md) if it ends then.

Our first measure, the last slow query in 150 s, misled us: four streams at half load have slow queries by chance.
