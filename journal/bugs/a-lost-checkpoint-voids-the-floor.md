# With old stores, a lost `checkpoint` let the ledger go on from the past

Status: fixed

It has no script. An independent tester, a model, read it in the code, and we showed it in simulated time.

**Cause.** `floor` lapses without the checkpoint that it goes on from, and the old store's checkpoint took that place. The relay then
said only that it had lost votes, which is enough if every seat answers.

**Fix.** A relay whose floor is now lower than its lapsed block says that it has lost blocks, so the ledger halts.

**Test.** `test_relays_with_old_stores_that_have_lost_their_checkpoints_start_no_second_ledger` in `tests/ledger/test_given_up_blocks.py`.
