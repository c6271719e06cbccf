# A drawn surge outlasts its fault

Status: fixed

It has no script, and is a mistake of the lab. Seeds 710079 and 710236 of `hearthnet lab run random` showed it: service didn't return within 15 s of an overload's end.

**Cause.** The overload had not ended. The scenario allowed a surge's last query 60 s of waiting and its time to stream, but a gateway lets a query wait for half of its
deadline. With answers of over 7,000 tokens, 52 and 40 of the surge's queries were still open 15 s after the supposed end.

**Our first fix was wrong.** `bc94f42` let a surge last until its last query's deadline. An independent reader, a model, found that this loosened the checks. The last queries ended
at 456 and 428 s, but the faults at 524 and 498 s. So the limit of 15 s was in effect about 85 s, and about 200 calm queries were held to 90% or to nothing. Every later fault moved
too, which changed a fault test's timing, and the test that came with it pinned the loose end.

**Fix.** Scenarios have their old timing again. The history ends an overload at its planned end, or at the end of the surge's own last query if that is later. No other query prolongs it, and
batches and bursts keep their planned ends. `within_deadline` bounds how long a gateway can put that end off.

**What it shows.** The surges of the two seeds end at 439 s, where 346 were planned, and at about 400 s, where 334 were. In both the next fault has begun by then, so, as with any faults that overlap,
the return of service is judged after the later one. With the faults moved apart, the reader measured 7.5 and 3.5 s from the surges' true ends. 710079 passes. 710236 then showed
[a slow return](long-held-answers-crowd-out-queries.md) that the moved faults had hidden.

**Test.** `tests/lab/test_checks.py` allows refusals until 14 s after a surge's last query. It notices them at 16 s, after a surge that ended early, and where the long query is another load's.
