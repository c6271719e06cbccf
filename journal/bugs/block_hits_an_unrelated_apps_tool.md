# A block hit an unrelated application's tool

Status: fixed

An independent tester, a model, found `block_hits_an_unrelated_apps_tool` in [an earlier fix](blocked_text_stays_published.md), before its release.

**How it showed.** After `block-text` of one application's request, another with a different short tool had 0 tokens cached, against 768. Of 66 pairs of such tools, 3 collided.

**Cause.** A part's tag came from its two least shingles. In a short tool, both can be words that every schema has.

**Fix.** The tag of each end of the tools also covers the two least shingles of the name and description of the tool at that end. Those alone would tie together all tools that say "Search the web".

**Check.** The script and its control have 768 tokens cached in 8 of 8 queries. `tests/routing/test_blocked_texts.py::test_a_block_of_a_short_tool_covers_no_other_with_the_same_boilerplate`
compares 1,225 pairs, and fails without the fix.

**Cost.** A block may miss a variant whose first and last tools both have new descriptions. Tools with nearly the same description can still collide.
