# A lease can last 28 s, where 20 is promised

Status: open

It is K27 of the list for 0.5.0, and X2 of [the documents that disagreed](documents-that-disagree.md), and has no script.

**How it shows.** The block that anchors a lease may be dated 2 s early, and the newest 2 s late. If that head is also delayed
by 4 s, the lease ends 24 s after it was made. A ban still holds within 30 s.

With relays' clocks 2 s off as well, it [can be 28 s](../agreeing-on-a-date.md).

A tester, a model, noticed that an answer could complete under a head of 28 s, which with the same errors is 32 s, where the manual said 30. That limit became 26 s, so a stalled ledger
lets answers finish for 2 s less: `tests/gateway/test_guards.py::test_no_answer_completes_under_a_head_that_wrong_dates_could_make_30_s_old`.

**Cause.** The node gets the same messages as from right clocks and a prompt head, 4 s later. So it can only shorten every lease.

**What we tried.** We did that, with leases that end at an age of 16 s. The table has the seconds without a lease, of 200, in three
simulated runs of ten relays. One follower was there before the links became slow, and one started afterwards.

| Delay each way | 20 s: old follower | 20 s: new | 16 s: old | 16 s: new |
|---|---|---|---|---|
| Up to 1.6 s | 0 | 0 | 0 | 0 |
| 2.2 s | 0 | 0 | 0 | 18 to 46 |
| 2.6 s | 0 | 0 to 7 | 31 to 32 | 57 to 71 |

That brings back [the refusals on slow links](slow_links_halt_the_ledger.md), with every clock right, to gain 4 s in which no promise about
an answer is broken. Idle followers also asked 40 times where the limit is 32. It was not kept.

We then tried a smaller tolerance for dates, since seats now agree on the date. At 1 s, `test_slow_links_between_relays_stop_neither_blocks_nor_verdicts` failed for 2.2 s of delay.
At 0.5 s two more tests failed, and in one service had not returned a minute after a pause. Neither was kept, and they would only have cut the 24 s to 22 and 21.

**A general rule: no date counts.** Both tries above still trusted dates. So we built a lease that lasts 20 s from the newest nonce that a block has included
(`experiments/leases-by-nonce-alone.patch`). No clock can stretch that, and anchors, drift and the search for jumps all go: 97 lines become 59. Each node must then have a nonce in
every block. The table has the seconds without a lease, of 200, in three new simulated runs of ten relays.

| Delay between relays | Dates: follower | Dates: relay | Nonces: follower | Nonces: relay |
|---|---|---|---|---|
| None | 0 | 0 | 0 | 0 |
| 1 s | 0 | 0 | 0 to 2 | 0 to 2 |
| 1.6 s | 0 | 0 | 0 | 0 |
| 2.2 s | 0 to 3 | 0 to 3 | 0 to 14 | 0 to 9 |
| 2.6 s | 0 to 9 | 0 to 9 | 45 to 62 | 25 to 34 |

It failed, for three reasons.

- A nonce's way to the leader now counts against every lease. A dated lease pays for that once, on its best try. So leases lapse on slow links, and in six of the tests with disks that take 1.5 to 3 s to sync.
  Those are refusals with every clock right.
- An idle follower's traffic with its relays rose from 54 to 350 bytes a second.
- Every relay with a follower puts a root into every block. That is 96 KB a block among 3,000 relays, where the whole block has 54 KB today (computed).

We had guessed that the first would be small, since an anchor has the same delay in it. So a lease either trusts dates, or pays for a round trip to the leader each time.
The first costs up to 8 s inside promise 4's 30, and we keep it.

**Test.** `tests/ledger/test_lease.py::test_a_lease_ends_20_s_after_its_head_was_made` is expected to fail with wrong clocks.

## Completion within 30 s

With dates and clocks both as wrong as allowed, a head that looks 26 s old can be 34. So an answer could complete 4 s after promise 4's limit. It now needs a head under 22 s, and the test above allows for all four errors.
Answers get 4 s less to finish while the ledger stalls. The manual's 20 s for a lease is still missed.

**A second reading.** A model that wrote none of this checked the arithmetic, and ran the three attempts' tests again. Each fails as told, and the third fails seven tests of slow disks. It added that a true 20 s needs leases of 12 s, not 16, which fails four tests.
So 20 s costs refusals, and is not shown to be impossible. The bug stays open.
