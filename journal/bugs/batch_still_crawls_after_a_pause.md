# A batch still crawls after a longer pause of its hosts

Status: fixed

Found by an independent tester, a model, with the script `batch_still_crawls_after_a_pause`. 0.5.0 refuses more.

**How it showed.** All hosts paused for 3 to 6 s during a batch of 800. Its tail then moved at 2 to 4 queries a second, and 128 to 223 got a 429. Once, 176 more waited out their deadlines.

**Causes.** Doors report a quiet host within half a second, so in a pause nearly the whole batch wastes its first attempt. Each query must then pay for a retry.

1. A retry cost one and earned a half, however well it went. So the budget paid for two a second.
2. A query that hosts have let down also asks rivals, from the same budget. They took what the waiting queries needed.

An unpaid query waits while any host is heard, so it crawled to its deadline. But one that an entry had limited held the queue from half time, and all behind it got its 429.

**Fix.** A retry that brings a token is refunded. No rival is asked while the budget is short.

| 400 simulated queries, a pause of 3 s and a deadline of 40 s | Complete |
|---|---|
| Before | 80 |
| The refund, as the tester proposed | 336. The rest wait out their deadlines |
| **... and no rivals** | 400, in 5.3 to 8.4 s on three seeds |

**Result.** With a pause of 3 s all 800 complete within 14 s, in three runs of three. With 6 s, none gets a 429 or waits out its deadline, and the last ends within 17 s.
But the script, which wants every query served, still fails there: 170 to 271 are refused as `no_verified_host` before any host is heard again. That is true, and a query waits only 3 s for an outage to end. So the crawl is fixed, though the script fails.

**Cost.** The budget bounds only wasted retries. For half a second after it has been short, a query has no rival to save it from a second staller.

**Test.** `test_a_batch_whose_first_attempts_all_met_paused_hosts_is_served_soon_after` fails without the fix, and with the refund alone.
