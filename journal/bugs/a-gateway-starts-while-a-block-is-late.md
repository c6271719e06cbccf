# A gateway that starts while a block is late refuses its first queries

Status: open

Seed 3400099 of `hearthnet lab run random` found it. It has no script.

**How it shows.** A gateway restarts, and five queries of its first second or so end as `no_committee_majority`, though the ledger runs.

**Cause.** A first lease takes a new block, and a query waits 3 s for it. In that seed, which has three faulty relays, the block came 4 to 4.5 s after the start. On 0.5.0 it came after 1 to 1.5 s, so the seed passes there. That release has the same wait.

**Why it stays.** Until the block comes, the gateway sees just what it would in a halt. It must then refuse within seconds, so any wait leaves some blocks too late. We tried no other length.

**Test.** `test_a_gateway_that_starts_while_a_block_is_late_serves_its_first_query` is expected to fail with a block that is 5 s late.
