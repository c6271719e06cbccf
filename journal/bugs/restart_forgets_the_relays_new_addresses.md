# A restart forgot the relays' new addresses

Status: fixed

**Script:** `restart_forgets_the_relays_new_addresses`. Found by an independent tester, a model. 0.3.0 has it too.

**How it showed.** All five relays moved within an hour, one at a time. Hosts and a gateway followed them and served, but after a restart they were `cut_off` until they got a new link.

**Cause.** A follower saved its roster once an hour, and a restart knows no other addresses.

**Fix.** It also saves once an eighth of the saved relays have moved. One that only comes or goes counts as half a move. So with up to eight relays every move is saved. A gateway's named `entries` were already saved at each change.

**Not built.** Saving at a stop does nothing for a kill. Saving at every change would write a roster of a megabyte about once a minute at the peak.

**Tests.** `test_a_host_and_a_gateway_that_are_killed_after_every_relay_has_moved_come_back` in `tests/relay/test_addresses.py`. The next one counts the writes among 24 relays.

**Cost.** More writes where relays change, at most one for each page of blocks. At the peak's turnover an eighth takes over an hour, so there are none (computed).
