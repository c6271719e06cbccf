# Hindi and Thai from Chromium were garbled

Status: fixed

A tester, a model, found it by using 0.7.0 as a demanding user would.

**How it showed.** Each vowel sign ि became a mark for hidden text. Thai syllables were doubled.

**Cause.** The file spells each cluster of shapes as a whole. PDFium shares one shape's place among those letters, and sometimes gives them twice.

**Fix.** A cluster's shapes are judged and sent as one letter. A spelling that is longer than a ligature or a syllable is ignored, and its shapes are read, since it could say more than the page shows.

**Cost.** Typst's own map has a Thai accent stand for its whole syllable. That letter is unknown, and the syllable may still be doubled beside it.

**Test.** Eight scripts in `test_printed_pages_are_read_as_they_were_written`, and `test_a_file_s_own_spelling_of_a_shape_cannot_bring_a_hidden_sentence`.
