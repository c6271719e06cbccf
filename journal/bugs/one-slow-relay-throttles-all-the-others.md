# One slow relay throttled all the others

Status: fixed

A tester, a model, found it by reading the throttle, and showed it on real processes.

**How it showed.** Of four relays, one had its ledger process paused for 3 s in every 3.5. The other three cut their limits from 250 kB/s to about 25, on loopback,
and 468 of 750 queries failed. A colluder could have done so at will to every relay that probed it.

**Cause.** The throttle took the median of the last five answers, whoever gave them. A relay that was held up answers many probes at once, all late.

**Fix.** Each relay's newest answer counts once, for 20 rounds of probes. The same run then completed 750 of 750. A peer that pauses adds up to 0.15 s to the longest queue of a modelled uplink.

A network's only relay has no one to probe, and so stays at 2 Mbit/s. That is left, since such a network carries no queries.

**Test.** `tests/relay/test_throttle.py::test_a_few_peers_that_answer_in_bursts_do_not_lower_the_limit`.
