# `expel` counted on relays that could not vote

Status: fixed

Found by an independent tester, a model, in [the guard for K62](leave-and-expel-counted-dead-relays.md). Each halted a ledger without `--force`.

| Script | Cause | Fix |
|---|---|---|
| `expel_counts_the_voters_own_stuck_relay` | The voter's own relay was taken for up if it held its lock | It is asked like the rest. If its own machine can't dial it, its `/status` must show a lease and no obstacle |
| `expel_counts_on_a_relay_that_gets_no_seat` | The forecast dealt seats among all listed relays, and the ledger passes over untried ones | A roster doesn't show which are untried, so the forecast tries each choice among those without a seat. It shares the ledger's rule for the spare seat |

`leave` uses the same checks. A relay that had stopped as `forked` also reported no obstacle, so they and `status --network` counted it as up. It now names the fork.

**Tests.** `test_a_relay_that_has_stopped_at_a_fork_reports_that_it_cannot_vote`, and `tests/cli/test_departures.py`. Three of its 40 seeded networks halted before the fix.

**Cost.** While relays are down, a vote may be refused that a tried relay without a seat would have made safe.
With over eight relays without a seat, only three choices are tried: none, all, and those that are down.
