# In a fork, commands and restarted nodes were shown an old ledger

Status: fixed

Found by an independent tester, a model, with `stopped_relays_show_commands_an_old_ledger`. No release had it.

**How it showed.** Relays had stopped as `forked` at block 37. `status --network` and `network share` called block 17 the last, and a restarted host said only `halted`.

**Cause.** A stopped relay withheld its branch in silence, which looks like a halt at the asker's own checkpoint.

**Fix.** It answers `Withheld`. A follower without a lease then reports `forked`, as the relay's word. `status --network`, `doctor` and `share` fetch the stopped branch if no other gives them a lease.
Nodes still don't, since the founders may give it up.

**Test.** `test_a_follower_is_told_that_its_relay_has_stopped_at_a_fork_until_it_gets_a_block` and `test_a_command_shows_a_stopped_branch_to_its_end`.

**Cost.** Those commands take about 10 s longer in a fork. During a plain halt, a lying relay can make its followers name the wrong cause. Its word takes no one's lease.
