# A lost recovery stops every later one after a rollback

Status: open

Script `a_lost_recovery_stops_every_later_one_after_a_rollback`. Found by an independent tester, a model, in the change that has [every recovery hand over](a_gateway_that_slept_through_a_forfeit_halts_the_recovered_ledger.md).

**How it shows.** All relays go back to backups from before a recovery, and hosts rightly stop them. The founders recover with `--forfeit`. One block commits, and every relay is still `forked`, at the lost recovery's height. A further recovery fails too. `7b9592c` doesn't have it.

**Cause.** Followers keep the lost recovery's block and show it. `_is_given_up` never counts a recovery as given up, and only rivals below the new recovery's height are excused.

**Why the change stays.** Without it, one gateway halts a ledger after a single forfeit. This needs two recoveries with a rollback between them, and it halts and says so.

**A fix to try.** Give up a rival recovery whose block is dated before our own recovery's draft. In a scratch copy that passed the script, the test below, and the tests of branches, changed committees and rollbacks.
It is not in, as no one has yet checked that two recoveries which don't know of each other still stop.

**Test.** `tests/ledger/test_rolled_back.py::test_founders_can_recover_a_ledger_that_was_rolled_back_past_a_recovery` is expected to fail.
