# A PDF's fraction reached the model as another number

Status: fixed

A tester, a model, found it by using 0.7.0 as a demanding user would.

**How it showed.** 12/5 became `125`, and 2¼ became `2^{1}_{4}` or `21/4`.

**Cause.** The bar is a shape, which was never looked at. Letters were joined if PDFium found no gap between them, whatever their baselines.

**Fix.** A bar with the words that fit it becomes `[12 over 5]`, or `[Bar over: x + 1]` for a root or a recurring digit. A font's own raised and lowered digits are told by their ink.

**Cost.** Matrices and sums with limits come as rows of their parts.

**Test.** The numbers and formulas in `test_printed_pages_are_read_as_they_were_written`, and `test_a_bar_over_a_part_of_a_sum_says_which_part`.
