# A receipt with a logo was refused as a scan

Status: fixed

A tester, a model, found it by using 0.7.0 as a demanding user would.

**How it showed.** Five lines and a logo 3 cm wide got 400, with advice to use OCR. So did a slide with a photograph.

**Cause.** A scan was told by the pixels of its pictures, however small they were drawn.

**Fix.** A page is a scan if pictures cover most of it, and any visible words keep to its margins.

**Cost.** A scan that covers under half of its page, or has a typed stamp in its middle, is now sent as marks.

**Test.** `test_a_slide_is_read_though_a_picture_fills_it`, and the receipts in `test_printed_pages_are_read_as_they_were_written`.
