# An older copy hid a signer's folder from `recover`

Status: fixed

Scripts: `backup_hides_a_signers_live_folder` and `discarded_folder_stops_a_recovery`. Found by an independent tester, a model, that tried the fix by which `recover` reads folders of any name. 0.5.0 read no such folder.

**How it showed.** A host in `myhost` had a ban that the surviving relays lacked. With an older `backup-myhost` beside it, `recover draft` gave the ban up without a word.

**Cause.** Of several folders with one key, the first by name was taken for the node's, and the rest for copies.

**Fix.** The one that runs counts, or else the one with the newest block.

**An unreadable folder** stopped a recovery, and no way on was named. It still does, so the second script still fails: such a folder may hold the only record of a verdict, and a warning would not prevent that loss. The refusal now says to move it away.

**Tests.** `test_an_older_copy_does_not_hide_a_nodes_folder` and `test_a_folder_that_cannot_be_read_is_named_with_a_way_on` failed before. The first script holds.

**Two gaps.** The next tester's `copy_still_hides_a_signers_folder` had an older copy win over a damaged folder, and over any folder if the copy was named for a role. One that can't be read now counts as the newest, and names no longer decide.
`test_an_older_copy_hides_no_folder_that_is_damaged_or_has_moved` failed before.
