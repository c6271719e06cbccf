# A host's clock showed in its frames

Status: fixed

A tester, a model, found it by reading, and confirmed it on simulated nodes.

**How it showed.** Four hosts that differed only in their clocks, by 30 ms each, gave an entry different times. An entry can ask every host itself, and so
could know one whose clock is further off than the paths' delays vary. We didn't measure how many real hosts that is.

**Cause.** Frames left at multiples of 0.4 s on the host's wall clock, so that streams shared a wake-up. The test of an entry's view had right clocks, and answers of one token.

**Fix.** Each stream has its own beat. The request's nonce decides the phase, so the first gap is as long on average as before.

**Cost.** Hosts and relays wake more often. `hearthnet bench --traffic peak --hosts 20 --relays 12 --embedded 60 --link-delay --warmup 10 --seconds 40` ran on four
crowded cores, at `5549d8b0` and with the fix, on two seeds. No query failed.

| | Before | After |
|---|---|---|
| Hosts' CPU, ms a query | 16, 12 | 22, 19 |
| Relays' | 45, 36 | 50, 43 |
| The whole overlay's | 86, 67 | 99, 84 |
| Added time, p50, s | 0.94, 0.46 | 0.88, 0.47 |
| Mean lag of text, s | 0.27, 0.27 | 0.27, 0.27 |

**Cheaper ways, argued and not run.** A shared beat with a wandering phase is a better fingerprint, for an entry that is also that host's door. A finer grid still shows the clock, and
shares few wake-ups. Setting hosts' beats by their doors' clocks could keep the saving, but needs a protocol for time that no door can sway.

**Test.** `tests/overlay/test_middles.py::test_what_the_entries_see_does_not_depend_on_the_host`.
