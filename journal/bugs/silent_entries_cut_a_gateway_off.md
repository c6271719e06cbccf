# Three silent entries cut a gateway off for 90 s

Status: partly fixed

Script: `silent_entries_cut_a_gateway_off`. Found by an independent tester, a model, whose part was checking a record
against every promise.

This is part of K21.

**How it showed.** Three colluding entries forwarded nothing, and the first answer came about 90 s after each start.

**Cause.** The gateway told bad entries from an outage of hosts by waiting 50 s for the ledger to withdraw those hosts,
and then for six more to go unheard.

**Fix.** It [tests all its entries at once](../testing-entries.md), and the wait is gone. The script has its first
answer after 20 s. We didn't save the result on disk, as the tester proposed: that would let one bad moment reorder the
entries for good.

**Test.** `test_three_entries_that_carry_nothing_are_left_for_the_other_three`.

**Cost.** Those 20 s recur after each start. Entries that pass the smallest shares and drop all others pass the test.

**Still open.** That cost is K93 of the list for 0.5.0, and nothing more was tried. In simulation a restarted gateway waits 12 s for its first answer, so
`tests/overlay/test_checkup.py::test_entries_that_carried_nothing_do_not_cut_a_gateway_off_again_after_its_restart` is expected to fail.
