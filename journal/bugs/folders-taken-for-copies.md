# Folders that had lost nothing were taken for copies

Status: fixed

It has no script. Independent testers, who were models, read the three cases in [the rule on copied folders](old_disks_overwrite_a_saved_verdict.md). Each made a relay vouch for no votes at every start, so that a power cut and one dead seat needed the founders.

| Case | Cause | Fix |
|---|---|---|
| The volume's clock is over 5 s ahead | `floor` holds the node's time, and its file has the volume's | A temporary file shows the difference at each start |
| A container gives its volume a new owner at each start | That changes a file's status as a copy does | A file that was written after its birth is dated by that writing. A copy with its old date is born after it, and any other is written late |
| Inodes change at each mount | Another inode meant a copy | It does only if the key is new too |

Only Linux is asked for the time of birth, since elsewhere a copy can be given its original's. Where there is none, a new owner or mode still counts as a copy, which is the safe side.

**Tests.** `tests/node/test_copied_folders.py` has the three, and four ways of putting an old `floor` back. The clock and the inode are simulated there, and no network disk was tried.
