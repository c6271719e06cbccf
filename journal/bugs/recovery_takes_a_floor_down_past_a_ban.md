# A recovery took a floor down past a ban, and a stopped relay worked for strangers

Status: fixed

A tester, a model, found these on real processes, in the [fix to a recovery's count](recovery_undercounts_if_the_new_branch_has_its_own.md).

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `recovery_takes_a_floor_down_past_a_ban` | The seats went back to backups, and banned another host. A relay that still had the mark of the first ban then joined a recovery that forfeited nothing. 0.7.0 has it too | `Floor.give_way` still subtracted plain counts | It asks the same rule as the witnesses |
| `recover_asks_for_a_forfeit_if_history_comes_late` | With no rollback, `recover draft` asked for `--forfeit 1` over a slow link | It had the hand-overs only up to the last snapshot, so a later decree of its own looked foreign | It also waits for the blocks after that. The next tester showed that at a restarted relay it must wait for its checkpoint's height too, which only that tester's script checks |
| `stopped_relay_counts_losses_before_it_charges` | One link's made-up heads took all of a stopped relay's core | It read its store for each, before it charged the link's allowance | It charges first |

**What is left.** A relay that holds a recovery up for its floor says only that it has seen a later block, and doesn't name `--forfeit`.
Two leads were only read. A member may vouch for an unprovable head of a huge loss, and so displace an honest one. And a lost revocation seems to be missed if the new branch has one and then a decree.

**Tests.** In `tests/ledger/test_forfeits.py`, `test_a_recovery_takes_no_floor_down_past_a_ban_though_the_new_branch_has_as_many`, `test_recover_waits_for_the_blocks_after_the_snapshot_while_they_come` and `test_a_stopped_relay_counts_no_more_heads_than_a_links_allowance_pays_for`.
