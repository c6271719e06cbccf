# After a halt, a sample of two models' jurors had no margin

Status: fixed

A tester, a model, found this by reading before 0.5.0, and showed it on the real ledger's state.

**How it shows.** A network has two models and 700 members. Only 280 outlive a halt, and it takes 281. About half of all samples then let queries be served until the dead were withdrawn (computed).
The threat model says one in 25,000.

**Cause.** The ledger calls 256 jurors for each model, and adds four standard deviations to those who are silent. It worked those out for a sample of 256.
But [two models now have one pool](../two-models-one-pool.md), so each has all 512. Near the limit about 307 are silent, and past 256 the margin was zero.

**Fix.** The margin is worked out for the pool's own share of the sample. That also covers the epoch in which a third model is added.

**Test.** `tests/ledger/test_stalls.py::test_a_lucky_sample_does_not_hide_that_a_pool_is_one_juror_short`.
