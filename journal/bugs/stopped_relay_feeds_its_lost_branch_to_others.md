# A stopped relay led others onto its lost branch

Status: fixed

Script `stopped_relay_feeds_its_lost_branch_to_others`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** A relay returned with blocks that a recovery had given up, and stopped. Of 16 gateways that started afterwards, 3 or 4 fetched those blocks, listed another verdict under the same number, and stayed stuck.

**Cause.** A relay answered every request for blocks, stopped or not.

**Fix.** It now gives blocks and snapshots only to a request that says `forked`. That comes from `recover`, from a relay that holds a recovery, or from a node that has stopped too. Once the relay holds a recovery of its own branch, it serves everyone again.

That leaves the seconds before a returning relay hears of the recovery, which is just when everything starts after a power cut. So for 5 s after a start or a time out of touch, a relay whose newest block is over a lease old keeps followers' requests waiting. And a follower that has had no lease in this run, and is shown a recovery that gave up its blocks, goes back to its checkpoint. A restart would do the same.
Until then it remembers the last 32 committees, so it can check that recovery though the lost branch has changed its own.

**Cost.** While every relay has stopped, a node that is behind stays behind. After a power cut, it may catch up 5 s later.

**What failed.** We had a restarted relay give followers nothing until it had resumed. No forfeited verdict was then shown. But in an ordinary halt, a host that had missed a saved ban still lacked it after 120 simulated seconds.
A relay that reaches no survivor can't tell the two cases apart, and halts are far more common.

**What was left in 0.6.0.** If the relay reached no survivor in those 5 s, a follower could list the forfeited verdict until it went back. It now [lists only what a lease has covered](../listing-under-a-lease.md).

**Tests.** `tests/ledger/test_given_up_blocks.py::test_a_returning_relay_shows_no_forfeited_verdict_while_it_dials_a_survivor`,
`tests/ledger/test_given_up_blocks.py::test_a_stopped_relay_leads_no_one_onto_its_branch` and
`tests/ledger/test_given_up_blocks.py::test_a_follower_that_a_returning_relay_has_misled_goes_back`.
For that last part, `tests/ledger/test_given_up_blocks.py::test_a_returning_relay_never_shows_a_follower_a_forfeited_verdict`.
