# New queries waited behind all that had piled up in a pause

Status: fixed

Found by a random scenario, seed 810326, which broke `service_returns`.

**How it showed.** Both gateways were paused for two minutes. One served new queries again only 25 s after it woke.

**Cause.** About 200 requests that were sent during the pause arrived together, and filled the hosts. New queries stood
behind them in one queue, and were refused at half of their deadlines.

**Fix.** What is read on waking is a flow of its own, so new queries take turns with it. The scenario, unchanged, keeps
every promise. The margin is thin: on a draft that routed a little differently, service returned after 15.2 s, where
15 is allowed. The simulator starts such requests' deadlines on waking, while a real gateway on Linux counts their wait in
the kernel, and would have ended most at once. We left the simulator as the harder case.

**Test.** `test_a_new_query_does_not_wait_behind_all_that_piled_up_during_a_pause`.

**Cost.** Requests that were sent first can be served later. A gateway that was idle before the pause doesn't tell them apart.
