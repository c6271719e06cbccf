# Colluding leaders can withdraw a slow host

Status: open

This is K24, known from [the project's own journal](../voters-guard-a-call.md).

**How it shows.** Two lying doors call a host, and colluders lead the next blocks. Voters object to its withdrawal only if they have held its answer
for a second. A host that answers after five seconds is withdrawn, though that is within its three blocks. It joins again by itself, and loses no
standing.

**Why it stands.** We reproduced it and built no fix. Objecting to an answer that has only just come lets colluders show answers to voters alone, and
so hide an outage. A longer wait only moves the limit, and each second of it is a second more in which a real outage is served. The limit of 512
answers a height is what stops colluders from making seats flood each other.

**Test.** `test_colluders_who_lead_every_block_withdraw_no_host_that_is_slow_to_answer`, which is expected to fail.
