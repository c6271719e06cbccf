# Three silent entries cut a gateway off for 90 s

Status: partly fixed

Script: `silent_entries_cut_a_gateway_off`. Found by an independent tester, a model, whose part was checking a record
against every promise.

This is part of K21.

**How it showed.** Three colluding entries forwarded nothing, and the first answer came about 90 s after each start.

**Cause.** The gateway told bad entries from an outage of hosts by waiting 50 s for the ledger to withdraw those hosts,
and then for six more to go unheard.

**Fix.** It [tests all its entries at once](../testing-entries.md), and the wait is gone. The script has its first
answer after 20 s.

**Test.** `test_three_entries_that_carry_nothing_are_left_for_the_other_three`.

**After a restart (K93).** Those 20 s recurred at each start, since we feared that a saved result would let one bad moment reorder the entries for good. It is now saved, and a start heeds it for a week.
It only reorders a gateway's own entries, so no further relay sees its address. A gateway that was on its standbys still begins with its own entries.
`test_entries_that_carried_nothing_do_not_cut_a_gateway_off_again_after_its_restart` fails without that, and `test_a_start_goes_back_to_the_secret_order_once_the_last_test_is_old` guards the week.

**Still open.** Entries that pass the smallest shares, and drop all others, pass the test. We tried testing them with shares of the size that had gone unheard.
In simulation a prompt of 4 kB was still refused after two minutes, and the tests took 249 kB in place of 55.
`test_entries_that_pass_only_the_smallest_shares_are_left` is expected to fail.

**Why that attempt failed.** Between its attempts, the gateway sends hosts small questions, and those get through. Any reply clears its doubt of the entries, and ends a test that is under way.
In a trace one came every second or few, and a test needs three unheard operators and then 3 s. So no other entry was ever tested.

**A second attempt.** In `experiments/full-size-tests-of-entries.patch`, a reply also counts only if its request was as large as the smallest that went unheard. These runs were simulated, with three seeds for 4 kB and one for 80 kB.

| Prompt | As it is | With the patch | The tests' shares, as it is | With the patch |
|---|---|---|---|---|
| 4 kB | Still refused after two minutes | Served in 9.3 s | 55 kB | 207 kB |
| 80 kB | The same | Served in 20.4 s | 37 kB | 3.7 MB |

It passes the test, but was not kept, since it trades a refusal for a leak. Twelve relays got the address together with the prompt's padded size, where three had. Six were standbys, whose operators may read that very prompt, and could match it by its size.
The tests also upload about 50 times the prompt, just when large uploads are failing. For 80 kB that is 30 s of a 1 Mbit/s link (computed). Tests of one larger, fixed size were not built: the entries could pass just that size.
