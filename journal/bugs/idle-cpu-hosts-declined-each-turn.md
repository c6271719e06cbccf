# Idle CPU hosts declined each turn, and a spare read it too

Status: fixed

A tester, a model, found it in the hosts' metrics, with [an agent on Granite](../real-clients-on-real-models.md).

**How it showed.** On an idle network, the writer declined every step after the first. A spare was asked beside it, and read the whole conversation for nothing.
On `smollm2-360m`, twelve short questions took 22 attempts. Little time was lost, but each spare is a further reader.

**Cause.** A patience allowed 0.2 s beyond the gateway's estimate. That is 500 tokens on the stand-in, and four on a core that reads 20 a second.
The estimate lacks the template's tokens, and the partial block that a cache may not have kept.

**Fix.** It allows at least a median host's time for 128 tokens. The median counts, so that a staller gains nothing by claiming to be slow. Then none of 30 steps was declined.

**Cost.** Where the median host reads under 640 tokens a second, a busy host or a staller can hold a query for longer: about 6 s at 20 a second (computed). No profile of the stand-in is that slow.

**Tests.** `tests/routing/test_router.py::test_an_idle_cpu_is_given_time_for_a_template_and_for_the_block_that_its_cache_lacks`.
