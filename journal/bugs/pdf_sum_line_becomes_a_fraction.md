# The line over a total made two amounts one fraction

Status: fixed

A tester, a model, found it in the first version of this release's reader. 0.7.0 did not have it.

**How it showed.** A statement read `Costs [400 over 500]`, and Profit had no amount. Footnotes' rules made fractions too.

**Cause.** Any bar with centred words over and under it was taken for a fraction's.

**Fix.** It must lie on the axis of the words beside it. Or its parts must have been drawn together, and be no words of four letters or more.

**Cost.** A fraction of long words that stands by itself comes as two lines, with no mark.

**Test.** The sums in `test_printed_pages_are_read_as_they_were_written`.

**What that left.** A later tester, a model, showed with `pdf_column_sum_becomes_a_fraction` that a bare column of amounts still gave `[250 over 375]`. A bar is now no fraction's if another number stands just over the upper one, with the same right edge. A sum of only one amount still looks like a fraction.
