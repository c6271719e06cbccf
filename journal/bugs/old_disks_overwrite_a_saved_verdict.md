# Old stores overwrote a saved ban

Status: partly fixed

Script `old_disks_overwrite_a_saved_verdict`. Found by an independent tester, a model. It was known as K3.

**How it showed.** Five of six relays returned with a `state/` from earlier in the epoch, 15 s before the sixth. They went on without its ban, and nothing reported a fork.

**Cause.** The floor rose only once an epoch, so a store could be ten minutes old unnoticed.

**Fix.** The floor [rises at every block](../halting-not-forking.md), so the five wait, and take the ban back from the sixth. A relay that has lost its store says so in the roll call.
That also covers a log that SQLite cuts short without a word.

**What is left.** If whole folders are old copies, `floor` is old too, and their relays are in the very state that they were once rightly in. No rule that let them
go on then can stop them now, unless it waits for every seat at every restart. If a relay with the lost blocks returns within 128 to 256 blocks, both branches now stop and say so.
There is also a window of one disk sync: a block that its leader has shown, but not yet marked, is decided anew if all its finalizers lose their stores then. Marking each finalize vote
would close that, for two more syncs before the vote. It was not built.

**Tests.** `tests/ledger/test_restarts.py::test_relays_that_lose_their_stores_in_the_first_epoch_wait_for_the_one_that_has_the_verdict`. For what is left,
`tests/ledger/test_branches.py::test_old_copies_of_whole_folders_start_no_second_ledger` and
`tests/ledger/test_restarts.py::test_a_block_survives_when_its_voters_lose_their_stores_in_the_instant_that_it_commits` are expected to fail.

**Cost.** If no relay has the marked blocks any more, the ledger halts until the founders recover it.
