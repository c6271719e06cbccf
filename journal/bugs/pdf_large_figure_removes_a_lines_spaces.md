# One large word took the spaces from a PDF's line

Status: fixed

A tester, a model, found it in the first version of this release's reader. 0.7.0 did not have it.

**How it showed.** After a price of 32 pt, `12 500 ml` became `12500ml`. In TeX's prose, `of the` became `ofthe`.

**Cause.** Gaps were measured by the line's largest word, and from the tip of an f that hangs over its space.

**Fix.** They are measured by the two words beside them. A space that PDFium finds between level letters counts, unless they overlap or belong to a script with clusters.

**Cost.** None was seen.

**Test.** The price in `test_printed_pages_are_read_as_they_were_written`.
