# A staller can feign that it lacks its pin

Status: kept by choice

**How it shows.** A colluding slot declines a first turn as if it had to read the listed text. The query returns with no rival, and the slot stalls, then or at the next turn.
On an aged simulated network of 60 hosts, p99 is 3.3 s under `modest+lull` (four seeds). The target is 2.1 s, and 0.4.0's stallers got 4.1 to 4.5 s.

**Cause.** One slot is believed about its pin, or [junk would win colluders many readings](false-lots-unpin-a-text.md). Believing only two [keeps p99 at 1.7 s](../readers-and-listed-texts.md#a-text-that-isnt-pinned), and adds a reader to each unpinned prompt.

**Why it stays.** Hedging against such a slot took p99 to 1 s, and under junk gave colluders a quarter more to read. So [we took that back](../hedging.md#readers-come-first).

**Test.** `tests/lab/test_routesim.py::test_stallers_hold_an_aged_networks_p99_to_2_1_s` is expected to fail under `lull`.
