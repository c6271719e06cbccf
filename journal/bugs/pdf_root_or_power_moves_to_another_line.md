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

That needs the root's bar to be found, and in Chromium's prints it often wasn't. They read like `√64^{3} [Drawing]`, and some like `√𝑥 + 1^{3}`, with no mark. There were three causes:

- Without a font for formulas, the bar grazes the digits, and passed for a line through them. A bar that begins at a root's head may now do so.
- In some fonts the sign has the digits' size and baseline, and made one word with them. It is now always a word of its own, so a plain `√2` reads `√ 2`.
- The bar had to be within 3 pixels of the sign's head, whatever its size, and a wide index had to have its middle over the sign.

Of 400 roots with random sizes, indexes and fonts, 221 were read rightly before, and all are now. Half of those were drawn after the last change. A few have a needless mark of an overlap. The test is `test_the_index_of_a_browsers_root_is_not_read_as_a_power`.
