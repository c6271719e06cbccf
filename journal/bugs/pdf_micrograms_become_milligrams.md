# A PDF's 50 μg reached the model as 50 mg

Status: fixed

A tester, a model, found it by using 0.7.0 as a demanding user would.

**How it showed.** An `m` in the Symbol font shows as μ, and was sent as `m`. Poppler does the same.

**Cause.** The file's map gives the key that was pressed, and it was believed whatever the font.

**Fix.** Symbol and its twins are read by that font's fixed encoding. Latin codes in fonts of pictures, and other codes for private use, are unknown. So is an `m` with a tail, in any font. Chromium saves Symbol as a Type 3 font, whose name PDFium doesn't give, so that is looked up in the file.

**Cost.** If a file has Symbol and another font as Type 3, the Latin letters of both are unknown, which can refuse a page.

**Test.** `test_a_letter_counts_only_as_its_font_shows_it`, and the doses in `test_printed_pages_are_read_as_they_were_written`.
