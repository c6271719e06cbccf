# An italic word was marked as perhaps struck out

Status: fixed

A tester, a model, found it in commit f21fadc2.

**How it showed.** An italic f before an upright bracket or quote had both marked as overlapped.

**Cause.** A run of letters is split where its look changes. The f's overhang then passed for one word on another.

**Fix.** Pieces of one run don't overlap each other.

**Test.** `test_an_italic_letter_that_hangs_over_the_next_strikes_nothing_out`.
