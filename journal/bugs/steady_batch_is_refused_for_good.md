# One bump had a steady batch refused for good

Status: fixed

Script: `steady_batch_is_refused_for_good`. Found by an independent tester, a model, whose part was the query path.

**How it showed.** Sixty workers kept a network full. After eight extra requests, 38% of theirs were refused for as long
as they ran.

**Cause.** A queue counted as overloaded until it emptied, which a pool of workers never lets it do.

**Fix.** It counts as steady again once its length has stayed within eight for 5 s. If it then grows anew, the next try
takes twice as long, up to 20 s. The script has 0 of 231 refused.

**What failed.** We first let the overload simply lapse 5 s after the last growth. Then it always lapsed just after a
true overload had ended, when shedding matters most, and the backlog took 20 s to clear. A queue that shrinks now stays
overloaded.

**Test.** `test_a_batch_job_is_refused_only_briefly_after_a_bump`.

**Cost.** An overload that ends during one of those tries leaves a longer backlog.

**Since then,** [one kind of trial](../shedding-in-rounds.md) has replaced this fix's own rules. Its test stays.
