# On slow links, queries stayed refused after a pause

Status: partly fixed

Script `slow_links_stay_refused_after_a_pause`. Found by an independent tester, a model.

**How it showed.** With 2.2 s of delay each way between seven relays, three were paused for 30 s. Blocks then came every 22 to 30 s, and not every 9. All 75 queries of the next 150 s were refused.

**Cause.** It was in the links, and not in consensus. Busy links to a paused relay are closed, and those never opened again. Each end had one wait of 5 to 6 s for the whole opening.
A dialler needs two round trips, one for TCP and one for the handshake, which is 8.8 s here. Behind the script's proxy, which connects at once, it was the listener that gave up: the hello came after 6.6 s.
Seats then heard three to five of their six peers, so many views failed. In simulation, where TCP takes its round trip, no block came at all.

**Fix.** A listener's wait begins again when it has read the handshake. A dialler's does when it connects, if that took over 2.5 s. Quicker dials are timed as before. Consensus and leases are unchanged.

**Wrong guess.** We first looked at views' timeouts in the [ledger's own simulation](slow_links_halt_the_ledger.md). It recovered in six seeds of six, since its links never close. A trace of real relays showed the missing heartbeats.

**Tests.** `tests/gateway/test_slow_relays.py::test_service_returns_after_a_pause_on_slow_links`, `tests/net/test_link.py::test_a_slow_link_opens` and
`tests/net/test_link.py::test_a_listener_waits_for_each_step_of_a_slow_handshake_and_no_longer`.

**Cost.** A peer that stops halfway through opening a link can hold it for 12 s, not 6.

**What is left.** On such links, service returns 30 to 40 s after the relays wake, so the first test is expected to fail with 15 s. A round trip of over 5 s can still outlast the wait.

What stays open is K89 of the list for 0.5.0.

## Waiting longer

We lengthened the wait for a silent peer, which covers both an opening and an open link. At 60 s the paused relays keep their links. Each cell is three simulated seeds, with a query every 2 s.

| Seconds from waking to the first query that is served | Wait of 6 s, as now | 12 s | 60 s |
|---|---|---|---|
| 2.2 s between relays | 28, 32, 34 | Not run | 26, 32, 34 |
| 3 s | None in 120 | 46, 48, 32 | 46, 50, 32 |

So links are not what takes 30 s, and keeping them gains nothing. Consensus is what is left, at 9 s a block. At 3 s a longer wait does reopen links, but over half of the later queries still fail.
It would double the time that every network takes to notice a dead peer, so it was not kept. Doubling it only after a failed opening was not built, and could gain no more than the middle column.

## The queries that failed under a lease

Some queries failed while blocks came on time. A request and its reply cross between relays four times, which takes 8.8 s here. An exchange waited twice, for at most 4 s, so it gave up on live hosts just before their replies came.

| Failed, of 135 simulated queries on three seeds, with no pause | A longest wait of 4 s | **5 s** | 7 s |
|---|---|---|---|
| 2.2 s between relays | 9 | 0 | 0 |
| 3 s | 74 | 98 | 67 |

With the pause, 51 of 270 failed for another cause than the halt, and now none does. Five seconds cover the slowest links that open. At 3 s no wait helps much, and this one did worse.
The cost is that once several hosts in a row have been silent, giving up on the next can take 10 s, not 8. `test_a_host_is_heard_over_paths_whose_round_trip_takes_9_s` fails without it.

The late return stays. In three seeds the first block came 19 s after the relays woke, and service with the second or third.
