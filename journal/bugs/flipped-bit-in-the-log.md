# One flipped bit in SQLite's log lost commits unnoticed

Status: fixed

Found by a model that checked our assumptions about libraries. It has no script.

**How it showed.** A store was killed with 100 commits in its log, and one bit of the log was flipped. It opened with 9, and
the check for damage found nothing. A relay would have answered a roll call as if its disk were whole.

**Cause.** SQLite ends its log at the first frame with a bad checksum, because that is also what a power cut leaves. What
remains is a sound, older database, so nothing inside the file can show the loss.

**Fix.** None of its own. A relay now writes its newest block to the file `floor` beside its keys, after each commit. A
store that is behind that file counts as one that lost votes: the relay says so in roll calls, and votes at no lower height
until it has the blocks again. Votes lost within one height are covered as after any restart. Hosts and gateways keep
nothing that they can't fetch again.

**Test.** `test_a_relay_notices_the_blocks_that_a_flipped_bit_in_the_log_took` in `tests/node/test_disk_faults.py` puts a
relay's writes through the real store, copies the folder as a kill leaves it, and flips a bit. It fails if `floor` is
deleted from the copy.

**Cost.** None beyond the floor's. `doctor` still calls such a store whole. We did not try a bit flipped in a log that
SQLite has already copied into the file but not yet restarted.
