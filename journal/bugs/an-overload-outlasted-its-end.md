# A heavy user's overload outlasted its end, two times in five

Status: fixed

Found when a change of routing made a fault test fail. It has no script.

**How it showed.** After twice the load that jurors can carry, queries sent 15 to 30 s later took 5 to 7 s, where 2.6 is usual.
The test had passed by luck: the code before that change failed it on two seeds of four.

**Cause.** [A steady batch looks like an overload that is being shed](steady_batch_is_refused_for_good.md), so a queue stops
refusing now and then, to see whether it grows. It waited for a growth of eight. If the overload ended meanwhile, those eight were never shed.

**Fix.** A batch job never has more queries open than it has workers. So from the second try on, one more than the most
that were lately open ends the try. The first still allows eight, for workers that are sleeping off a `Retry-After`. Six seeds of six now pass.

**Cost.** A batch whose workers sleep after a refusal, and that meets a second bump during its first try, may go on losing a few queries.

**What failed.** Counting the most from the start of the overload, which includes all that was about to be shed.

**Test.** `test_trying_again_whether_an_overload_is_a_batch_job_adds_little_to_its_queue`.

**Since then,** [one kind of trial](../shedding-in-rounds.md) has replaced this fix's own rules. Its test stays.
