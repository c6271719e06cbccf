# A PDF's stamp or signature was dropped with no mark

Status: fixed

A tester, a model, found it by using 0.7.0 as a demanding user would.

**How it showed.** An invoice with a red CANCELLED read as valid, and Granite said to pay it.

**Cause.** Only an annotation's description and a field's value were read, and not what it shows.

**Fix.** Whatever an annotation shows is laid over the page, and judged as its letters and ink are.

**Cost.** Words under a stamp are marked as overlapped.

**Test.** `test_what_an_annotation_shows_is_sent_in_its_place` and `test_a_stamp_that_pages_share_is_read_on_each`.
