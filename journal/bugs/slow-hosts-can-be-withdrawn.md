# Colluding leaders can withdraw a slow host

Status: open

This is K24, known from [the project's own journal](../voters-guard-a-call.md).

**How it shows.** Two lying doors call a host, and colluders lead the next blocks. Voters object to its withdrawal only if they have held its answer
for a second. A host that answers after five seconds is withdrawn, though that is within its three blocks. It joins again by itself, and loses no
standing.

**Attempts.** We built three fixes. With each, the slow host stays, and fault tests of `tests/ledger/test_answers.py` fail.

| Fix | What it broke |
|---|---|
| Voters object to any answer that they hold, however new | Two tests. A colluder's answer that comes 0.1 s before the block, or while it is on its way, keeps the dead from being withdrawn |
| Voters wait 6.8 s, not 4 | Five tests. Every dead host is withdrawn late, and a host that takes 6 s is where this one was |
| The short wait takes three doors' calls, so two liars get the long one | Eight tests there and seven of calls. A dead host with two honest doors left is listed for ten blocks, not three |

**Why it stands.** In its first seconds of silence a slow host looks exactly like a dead one, so each second that it is given is a second more in which an
outage is served. Promise 5 counts for more than a place that the host takes again by itself. The limit of 512 answers a height is what stops colluders
from making seats flood each other. Only the third fix would have eased it.

**Test.** `test_colluders_who_lead_every_block_withdraw_no_host_that_is_slow_to_answer`, which is expected to fail.
