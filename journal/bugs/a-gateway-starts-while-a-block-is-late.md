# A gateway that starts while a block is late refuses its first queries

Status: fixed

Seed 3400099 of `hearthnet lab run random` found it. It has no script.

**How it shows.** A gateway restarts, and five queries of its first second or so end as `no_committee_majority`, though the ledger runs.

**Cause.** A first lease takes a new block, and a query waits 3 s for it. In that seed, which has three faulty relays, the block came 4 to 4.5 s after the start. On 0.5.0 it came after 1 to 1.5 s, so the seed passes there. That release has the same wait.

**Fix.** We had thought that the gateway sees just what it would in a halt. But it has the newest head, and by its date a gateway that was running would still hold a lease. For that long, and for at most 12 s, a start now counts as catching up, as the end of a rest does. The clock decides only the wait, and serving still takes a lease.

**Cost.** In a halt's first 20 s, a gateway that starts takes up to 15 s to refuse. Later it takes 3 s, as before. So it does if its clock is over 20 s ahead.

**Test.** `tests/gateway/test_late_block.py` has blocks that are 5 and 9 s late, and both kinds of halt.
