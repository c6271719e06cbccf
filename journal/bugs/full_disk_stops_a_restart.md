# On a full disk a node could not restart

Status: fixed

Script `full_disk_stops_a_restart`. Found by an independent tester, a model.

**How it showed.** A relay, a host and a gateway exited after a clean stop, and also with a short link in their command.

**Causes.** SQLite's last connection deletes the log and its index. Something else took that room, and no store opens without them. And a short link gives a new checkpoint at each start, which had to be written.

**Fix.** At a stop the log is emptied into the store, and the last connection is one that may only read, so both files stay. A node that has joined starts from its folder if what `--join` brings can't be written, and says so.

**Tests.** `test_a_stopped_store_keeps_the_room_that_it_needs_to_open` and `test_a_checkpoint_that_does_not_fit_on_the_disk_stops_no_start`.

**Cost.** A stopped node's `state/` has two more files, of 32 KB together. A store that an earlier release stopped lacks them, so its first start needs that room.
