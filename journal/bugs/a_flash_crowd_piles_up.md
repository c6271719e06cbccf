# The busiest host has three times the mean load

Status: open

Found by an independent reviewer, a model, who checked the limits that [sharing by lot](../sharing-by-lot.md) moved.

**How it shows.** In a simulated flash crowd on 30 hosts, the busiest has 2.92 times the mean load, where 0.3.0 had 1.61. With no crowd it has 3.14, where 0.3.0 had 2.19.

**Cause.** More prompts miss the cache, and fast hosts take the misses that others decline. Slots are also added far less often: 0.005 a query, for 0.087. We haven't told the two apart.

**What went wrong.** We raised the test's limit from 2 to 3, along with those on hits and latency. But those are the lot's accepted price, and this was the only check that a crowd is spread.

**Test.** `tests/lab/test_routesim.py::test_a_flash_crowds_busiest_host_has_under_twice_the_mean_load` has the old limit, workload and seed, and is expected to fail. The limit of 3 stays
beside it, to catch anything worse. No fix was tried.
