# Uneven round trips were taken for a full uplink

Status: fixed

Script: `jitter_is_taken_for_a_full_uplink`. Found on 0.3.0 by an independent tester, a model.

**How it showed.** Through a proxy with unlimited bandwidth and round trips of 0.6 to 1.2 s, as Tor's are, nearly half
of five prompts a second were refused as `overloaded`.

**Cause.** All of an echo's delay beyond the best round trip ever seen was booked as time spent sending. Small uploads
then measured a very slow link, and too few were let out ever to show otherwise.

**Fix.** Each link has its own allowance: the longest of the three echoes that time it when it opens, if no upload was
under way. It is at most twice the shortest, and falls if later echoes are much quicker. We also considered ignoring
samples from a link that isn't full, as BBR does. A slow link would then go unnoticed until 48 KB had queued on it.

**Test.** `test_uneven_round_trips_cost_a_modest_load_nothing`.

**Cost.** An entry that delays those first echoes can make the link seem faster than it is, by as much as it delays
them. Three echoes are few, so jitter that begins later is still taken for a queue.
