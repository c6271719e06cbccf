# The line over a total made two amounts one fraction

Status: fixed

A tester, a model, found it in the first version of this release's reader. 0.7.0 did not have it.

**How it showed.** A statement read `Costs [400 over 500]`, and Profit had no amount. Footnotes' rules made fractions too.

**Cause.** Any bar with centred words over and under it was taken for a fraction's.

**Fix.** It must lie on the axis of the words beside it. Or its parts must have been drawn together, and be no words of four letters or more.

**Cost.** A fraction of long words that stands by itself comes as two lines, with no mark.

**Test.** The sums in `test_printed_pages_are_read_as_they_were_written`.
