# After a halt, a sample can hide that a pool is short

Status: open

This is K26, from the threat model of 0.5.0.

**How it shows.** After a halt the ledger calls 256 jurors, and counts the rest by them. If the dead are too few among those, a model is served with too few jurors until its doors' calls have withdrawn them, for about 12 s.

The threat model gave that 1 chance in 25,000, which holds where many have died. It is far likelier where a pool was barely large enough, and a few have died: with no one silent, the count has no margin.
With 281 listed and needed, one death is missed 9% of the time (computed).

**What we weighed.** Nothing was built. Counting the whole pool "near the limit" misses the lucky sample, which doesn't look near it. Waiting for two fifths of the pool to answer is exact,
but makes a block's work grow with the roster, or at 256 calls a block adds about five blocks to every halt among 3,000 hosts. A margin for a sample with no one silent would refuse a sound pool that is near the limit.

**Test.** `tests/ledger/test_stalls.py::test_after_a_halt_a_pool_is_refused_if_the_jurors_that_it_lacks_are_outside_the_sample` is expected to fail.
