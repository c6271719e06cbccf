# After a halt, a sample hid that a pool was short

Status: fixed

This is K26, from the threat model of 0.5.0.

**How it showed.** After a halt the ledger called 256 jurors, and counted the rest by them. If the dead were too few among those, a model was served with too few jurors for about 12 s.

**Cause.** The count's margin gave 1 chance in 25,000 where many had died. With no one silent it had no margin, so with 281 listed and needed, one death was missed 9% of the time (computed).

**What we weighed.** Counting the whole pool "near the limit" misses the lucky sample, which doesn't look near it. Always waiting for two fifths of the pool adds about five blocks to every halt among 3,000 hosts.
A wider margin alone would refuse a sound pool that is near the limit.

**Fix.** A sample settles the count only if a pool that is one juror short would give it under once in a billion times, by Serfling's bound. Until then each call that ends is followed by another, so a pool at its limit is counted whole.
The count looks once for each 256 called, which makes the odds 1 in 100 million among 3,000 (computed). They assume that deaths are not aimed at the sample's order, which is public.

**Tests.** In `tests/ledger/test_stalls.py`, `test_after_a_halt_a_pool_is_refused_if_the_jurors_that_it_lacks_are_outside_the_sample` and `test_a_count_goes_on_only_while_it_is_in_doubt`.

**What failed.** Our first draft counted the newest calls as silent, and so refused a pool whose first sample was ample. We also guessed that 350 live jurors of 700 would take three blocks. They take six while the dead hold their calls open.

**Cost.** Service returns later near the limit. These are the blocks until it does on the ledger's own code, one run each, with 1,500 usual jurors of whom 601 are needed. The living answer in the next block, and doors call the dead in the third.

| Listed | Alive | 0.5.0 | Now |
|---|---|---|---|
| 1,500 | 1,500 or 1,000 | 1 | 1 |
| 1,500 | 825 | 4 | 4 |
| 1,500 | 675 | 4 | 7 |
| 650 | 650 | 1 | 2 |
| 601 | 601 | 1 | 3 |
| 610 | 600 | 4, wrongly | Refused |
