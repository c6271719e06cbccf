# Inviting a friend stopped your own node's next start

Status: fixed

Script `inviting_a_friend_stops_your_own_restart`. Found by an independent tester, a model.

**How it showed.** The guides have `--join invitation.json` and `invite --out invitation.json`. A member who used both could not start again: "the join file invites another node".
A file that was emptied, or an address that served a web page, stopped a start too.

**Cause.** A node that had joined went on without its `--join` only if that could not be read at all.

**Fix.** If a file or address has worked here before, any fault in what it gives is a note, and the node starts from its folder.

**Test.** `test_a_join_file_that_has_worked_stops_no_start_by_going_bad` in `tests/node/test_kept_join.py`.

**Still refused.** A name that has never worked here, and a file or link of another network. Founders who create their network a second time must not go on in the first.
