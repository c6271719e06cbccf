# A root's sign, or a power's power, moved to the line above

Status: fixed

A tester, a model, found it in the first version of this release's reader. 0.7.0 did not have it.

**How it showed.** In LaTeX's prose, √2 became 2, and the line above got the sign. (1+√5)/2 and √(1+5)/2 read alike.

**Cause.** Lines were made from baselines alone, and TeX's tall signs hang from theirs.

**Fix.** Words that were drawn in one go stay together while they touch. Tall signs are placed by their ink. A word is divided where a bar over it ends.

**Cost.** None was seen.

**Test.** The formulas in `test_printed_pages_are_read_as_they_were_written`.

## A root's index

A later tester, a model, showed with `pdf_cube_root_becomes_a_cube` that the cube root of 64 now read as its square root, cubed, with no mark. What stands over a root's short arm now goes with its sign, as `√^{3}`.

That needs the root's bar to be found. On 6 of 60 pages from Chromium it isn't, and they read like `√64^{3} [Drawing]`: marked, but misleading. `test_the_index_of_a_browsers_root_is_not_read_as_a_power` is expected to fail.
