# A recovery for lack of hosts halted again for lack of hosts

Status: fixed

It has no script. A tester, a model, found it by reading, before it was released.

**How it showed.** In simulation, nine relays with four seats restarted after their hosts had gone for good. The founders recovered the ledger, as its status advised. It
halted at the next block, with the same advice, in one of four seeds.

**Cause.** Only the caretakers were spared witnesses. Their block draws a new committee, whose other seats had restarted too.

**Fix.** Seats whose newest block is a recovery's need no witnesses, as those before the first block don't. A later block that they are shown still holds them.

**Test.** `test_seats_that_a_recovery_draws_need_no_more_witnesses_than_its_caretakers` in `tests/ledger/test_witnesses.py`.
