# `--join` with a newer file erased the last copies of the ledger

Status: fixed

**Script:** `join_erases_the_last_copies`. Found by an independent tester, a model, whose part was suspected losses of
verdicts.

**How it showed.** Two surviving relays started with a join file that was a few blocks newer than their stores. Each erased
its whole store, and no other copy was left.

**Cause.** `checkpoints.trust` erased any store that did not provably contain the given checkpoint, and one that is only
behind it can't. A recent but lower link also lowered the relay's floor.

**Fix.** A store that is behind its checkpoint is kept, and is checked on its way up. Only one whose blocks have come as far
and bypass it is given up, and `Store.set_aside` then leaves the old file as `ledger.sqlite.aside`. Set-aside and damaged
files get numbered names, since a second fault used to overwrite the first copy. A lower link moves a relay's checkpoint only
if its blocks bypass that link. A follower's store is never erased: its verdicts are [checked against the
roster](leap_keeps_verdicts_of_a_lost_branch.md) instead.

**Test.** `test_a_newer_checkpoint_erases_no_store_that_is_only_behind_it` in `tests/ledger/test_verdict_lists.py`.
`test_a_relays_store_of_another_chain_is_set_aside_whole` and
`test_a_lower_link_of_its_own_chain_does_not_lower_a_relays_floor` in `tests/node/test_checkpoint.py`. There,
`test_a_fresh_link_takes_a_node_off_a_higher_chain_once` used to expect a gateway's verdicts to be erased, and now expects
them to be kept.

**Options for setting aside.** Moving rows under another prefix is atomic, but no operator could get them back. Copying the
file needs room on the disk. Renaming it and writing the kept rows to a new one needs neither. A relay that is shown a false
chain again and again would fill its disk that way, so only the first erasure of a run leaves a file: what later ones delete
came from peers in that run.

**A wrong guess.** Keeping the store was not enough for the script. The survivors' floor is then above their blocks, so a
recovery has to be able to go on from below it.
