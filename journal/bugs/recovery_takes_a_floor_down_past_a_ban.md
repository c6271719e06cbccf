# A recovery took a floor down past a ban, and a stopped relay worked for strangers

Status: fixed

A tester, a model, found both on real processes, in the [fix to a recovery's count](recovery_undercounts_if_the_new_branch_has_its_own.md).

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `recovery_takes_a_floor_down_past_a_ban` | The seats went back to backups, and banned another host. A relay that still had the mark of the first ban then joined a recovery that forfeited nothing. 0.7.0 has it too | `Floor.give_way` still subtracted plain counts | It asks the same rule as the witnesses |
| `stopped_relay_counts_losses_before_it_charges` | One link's made-up heads took all of a stopped relay's core | It read its store for each, before it charged the link's allowance | It charges first |

**What is left.** A relay that holds a recovery up for its floor says only that it has seen a later block, and doesn't name `--forfeit`.

**Tests.** In `tests/ledger/test_forfeits.py`, `test_a_recovery_takes_no_floor_down_past_a_ban_though_the_new_branch_has_as_many` and `test_a_stopped_relay_counts_no_more_heads_than_a_links_allowance_pays_for`.
