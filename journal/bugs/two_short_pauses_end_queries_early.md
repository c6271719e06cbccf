# Two short pauses ended queries early

Status: fixed

Script: `two_short_pauses_end_queries_early`. Found by an independent tester, a model, who reviewed the gateway's changes.
It came with the fix for [a starved gateway](starved_gateway_ends_late.md), and 0.3.0 doesn't have it.

**How it showed.** A gateway was stopped twice for 1.5 s, 0.3 s apart. All 24 queries got 504 after 4 s of their 10.

**Cause.** The second longest of eight turns was taken for the length of every turn, though quick ones lay between.

**Fix.** Only two long turns in a row count, as the tester proposed. In the script all 24 complete.

**Test.** `test_pauses_with_quick_turns_between_them_end_no_query_early`.

**Cost.** Two pauses with no tick between them, so under 0.1 s apart, still look like a lack of CPU. A gateway whose
long turns all have quick ones between them ends nothing early, and may be late.
