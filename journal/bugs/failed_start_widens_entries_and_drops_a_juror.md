# A failed start widened `entries`, and erased `trusted_jurors`

Status: fixed

Script: `failed_start_widens_entries_and_drops_a_juror`. Found by an independent tester, a model. The second half came with [the rules for failed starts](failed_start_makes_a_private_gateway_public.md).

**How it showed.** A start that failed had saved a third entry, if all were given by their short ids. One that named another trusted juror left none, so strangers read the next tool calls.

**Cause.** Short ids were compared with the saved ones, which are spelt out. And we had taken no trusted juror for the strictest value. That holds for forgeries, but not for privacy.

**Fix.** Entries match by their beginnings. If two lists of jurors share none, the new one wins unless it is empty, as for other values that have no order.

**Test.** Three cases of `test_a_failed_start_keeps_the_stricter_of_each_setting` failed before. One of them had asserted the fault. The script holds.
