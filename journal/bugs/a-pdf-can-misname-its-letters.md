# A PDF can misname its letters

Status: open

A developer, a model, showed it while fixing [micrograms](pdf_micrograms_become_milligrams.md).

**How it showed.** A page shows `Pay 100`, and its font's map says that the 1 is a 9. The model gets `Pay 900`, as does anyone who copies the text from a viewer.

**Cause.** A font's shapes and its map are independent, and both are the file's own.

**Fix.** None. Only fonts that are known to do this, and ink that is plainly out of place, are noticed.

**Tried.** `experiments/api/misnamed_letters.py` compares each glyph with those of the standard fonts, and doubts its name if another fits better by a margin. That is the best case, with large clean glyphs and no font made to fool it.

| Margin | Honest fonts doubted, of 148 | False digits caught | False letters caught |
|---|---|---|---|
| 20 | 48 | 95% | 98% |
| 40 | 12 | 76% | 91% |
| 80 | 2 | 24% | 41% |

At 40 it would spoil text in Noto Sans Bold and in small capitals, and still miss a quarter of false digits. So it was not built.
Comparing the map with the font's own encoding would pass the test below, whose font is not embedded. But a forger embeds one, and then writes both.

**Cost.** None.

**Test.** `test_a_font_that_misnames_its_letters_is_not_believed` is expected to fail.
