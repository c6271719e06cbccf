# Words that slashes or Xs struck out were not marked

Status: fixed

A tester, a model, found it before 0.7.0, which listed it as a known issue.

**How it showed.** LibreOffice's strikes with `/` or `X` were sent beside the words, as if those stood.

**Cause.** Only lines were looked for, and these are letters.

**Fix.** A word is marked if any other ink or word lies on its middle. The code that recognised lines and dashes is gone.

**Cost.** Words on a tint of dots, on a photograph or across a highlight's edge are marked too. Two tests that demanded no mark there now demand one. The mark says only what is true of them.

**Test.** `test_a_word_that_is_struck_out_with_slashes_is_not_sent_as_if_it_stood`, and 13 kinds of strike in `test_printed_pages_are_read_as_they_were_written`.
