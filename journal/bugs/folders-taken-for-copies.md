# Folders that had lost nothing were taken for copies

Status: fixed

It has no script. Independent testers, who were models, read the three cases in [the rule on copied folders](old_disks_overwrite_a_saved_verdict.md). Each made a relay vouch for no votes at every start, so that a power cut and one dead seat needed the founders.

| Case | Cause | Fix |
|---|---|---|
| The volume's clock is over 5 s ahead | `floor` holds the node's time, and its file has the volume's | A temporary file shows the difference at each start |
| A container gives its volume a new owner at each start | That changes a file's status as a copy does | None. We dated a file by its writing if that came after its birth, and undid it |
| Inodes change at each mount | Another inode meant a copy | It does only if the key is new too |

A new owner or mode counts as a copy on purpose, and the manual says so. Overlooking it [overlooked a backup that was moved in](backup_moved_into_the_emptied_folder_starts_a_second_ledger.md) too.

**Tests.** `tests/node/test_copied_folders.py` has the other two, and four ways of putting an old `floor` back. The clock and the inode are simulated there, and no network disk was tried.
