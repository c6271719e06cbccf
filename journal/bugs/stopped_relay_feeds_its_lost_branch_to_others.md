# A stopped relay led others onto its lost branch

Status: partly fixed

Script `stopped_relay_feeds_its_lost_branch_to_others`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** A relay returned with blocks that a recovery had given up, and stopped. Of 16 gateways that started afterwards, 3 or 4 fetched those blocks, listed another verdict under the same number, and stayed stuck.

**Cause.** A relay answered every request for blocks, stopped or not.

**Fix.** It now gives blocks and snapshots only to a request that says `forked`. That comes from `recover`, from a relay that holds a recovery, or from a node that has stopped too. Once the relay holds a recovery of its own branch, it serves everyone again.

That leaves the seconds before a returning relay hears of the recovery, which is just when everything starts after a power cut. So a follower that has had no lease in this run, and is shown a recovery that gave up its blocks, goes back to its checkpoint. A restart would do the same.

**Cost.** While every relay has stopped, a node that is behind stays behind.

**What is left.** A follower that is misled in those seconds can list the forfeited verdict until it goes back. If the lost branch changed its committee, it can't check the recovery, and needs a restart.

**Tests.** `tests/ledger/test_given_up_blocks.py::test_a_stopped_relay_leads_no_one_onto_its_branch` and
`tests/ledger/test_given_up_blocks.py::test_a_follower_that_a_returning_relay_has_misled_goes_back`.
For what is left, `tests/ledger/test_given_up_blocks.py::test_a_returning_relay_never_shows_a_follower_a_forfeited_verdict` is expected to fail.
