# A backup that was moved into the emptied folder started a second ledger

Status: fixed

**Script:** `backup_moved_into_the_emptied_folder_starts_a_second_ledger`. Found by an independent tester, a model. We caused it, by [excusing a new owner](folders-taken-for-copies.md).

**How it shows.** Each relay is stopped, backed up with `cp -r` and started, and a ban is saved. After a power cut five of six empty their folders and move the backup's files in. They go on without the ban.

**Cause.** To overlook a new owner we dated `floor` by its writing, and not by its last change of status. But a rename too changes only the status. The backup was written within 5 s of the last block, and the folder kept its inode, so nothing showed.

**Fix.** The change of status counts again, for `floor` and for folders from before the upgrade. The code that asked for times of birth is gone.

**Not built.** The tester also suggested keeping the key file's inode or time of birth in the mark. That shows nothing if the key stays and only the rest is moved in.

**Test.** `test_a_backup_whose_files_are_moved_into_the_folder_vouches_for_no_votes`. It takes the place of the test that a new owner is no copy.

**Cost.** A new owner, mode or hard link counts as a copy again. If most relays get one while the ledger is stopped, it waits for every seat, and says so.
