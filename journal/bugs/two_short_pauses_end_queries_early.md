# Two short pauses ended queries early

Status: fixed

Script: `two_short_pauses_end_queries_early`. Found by an independent tester, a model, who reviewed the gateway's changes.
It came with the fix for [a starved gateway](starved_gateway_ends_late.md), and 0.3.0 doesn't have it.

**How it showed.** A gateway was stopped twice for 1.5 s, 0.3 s apart. All 24 queries got 504 after 4 s of their 10.

**Cause.** The second longest of eight turns was taken for the length of every turn, though quick ones lay between.

**Fix.** Two long turns count only if no quick tick lies between them. In the script all 24 complete.

**What failed.** The shorter of two turns in a row, as the tester proposed, is too little where turns are uneven. With it,
10 of a starved gateway's 400 queries ended late in the one run made, on a loaded machine.

**Tests.** `test_pauses_with_quick_turns_between_them_end_no_query_early` and
`test_a_starved_gateway_with_uneven_turns_goes_by_the_long_ones`.

**Cost.** Two pauses with no quick tick between them, so under about 0.1 s apart, still look like a lack of CPU.
A long turn between quick ones [now counts](starved_gateway_ends_late.md), less its longest gap.
