# A root in a PDF's power fell to the line

Status: fixed

A tester, a model, found it in commit 9d86f1a1, before any release had it.

**How it showed.** Chromium's print of 3 to the power of √4 read `3 √^{4}`, which is the reader's spelling of a fourth root. TeX's read `3 √ [Bar over: 4]`, just as 3 times the root does. Neither had a mark.

**Cause.** A root's sign has no baseline of its own, and all such words were taken to be level with their line. So was a bar with the words under it. That was the older bug, in TeX's pages.
[The fix for a root's index](pdf_root_or_power_moves_to_another_line.md) then made each sign a word of its own, which brought typed roots under the same rule.

**Fix.** Small words under a bar are raised or lowered as their baseline says, and a root's sign stands where its number does.

We first went by the sign's size. But TeX takes a full-size sign for a tall root in a power, so that missed a fraction or a second root under it.

**Cost.** A typed root in a power reads `3^{√ 4}`, with a space that it once didn't have.

**Test.** `test_a_root_in_a_power_stays_in_it`.
