# A user with few queries open stayed overloaded for good

Status: fixed

A lead of a tester, a model, who read the queue's code. It has no script.

**How it showed.** After an overload, a program with under eight workers went on. Each of its queries that waited 5 s was refused, for as long as it ran.

**Cause.** A short queue stayed overloaded until 10 s had passed without a refusal, and never stopped refusing to see whether it was steady.

**Fix.** [Every queue has its trials](../shedding-in-rounds.md), after 24 refusals at the least.

**Cost.** One worker alone still loses 24 to about 50, over some minutes.

**Test.** `test_a_few_workers_that_follow_an_overload_get_to_wait_their_turn`.
