# `recover sign --link` called a short link damaged

Status: fixed

Found by an independent tester, a model, with the script `sign_calls_a_short_link_damaged`, which now holds.

**How it showed, and cause.** It read only join files and long links, and a relay's `network share` prints a short one.

**Fix.** It takes a short link's relays, if that is of this network.

**Test.** `test_a_signer_whose_node_knows_no_survivor_asks_the_relays_of_a_link` now has a short link, and fails without the fix.
