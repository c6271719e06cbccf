# A PDF can misname its letters

Status: open

A developer, a model, showed it while fixing [micrograms](pdf_micrograms_become_milligrams.md).

**How it showed.** A page shows `Pay 100`, and its font's map says that the 1 is a 9. The model gets `Pay 900`, as does anyone who copies the text from a viewer.

**Cause.** A font's shapes and its map are independent, and both are the file's own.

**Fix.** None. Only fonts that are known to do this, and ink that is plainly out of place, are noticed. To notice all would take an OCR engine in each gateway, which was not tried.

**Cost.** None.

**Test.** `test_a_font_that_misnames_its_letters_is_not_believed` is expected to fail.
