# Common forms' choices still had no mark

Status: fixed

A tester, a model, found it in commit 9d86f1a1, before any release had it.

**How it showed.** Opposite forms read alike. An underlined option had no mark in a line of two questions, in `Sex: M / F Age: 41`, among amounts or times, or if it had over four words.

**Cause.** [The first fix](a-choice-is-shown-only-by-its-look.md) guessed what an option is: a few plain words, after the line's last colon or question mark, and outside running prose.

**Fix.** [Every word that stands out is marked](../marking-a-pdf-s-looks.md), unless it is prose or a table's style.

The new test showed two more causes. A dotted underline was no bar, so rows of dots now count too.
And an underlined Yes over a No was read as the fraction `[Yes over No]`. A bar that [hugs the word over it](pdf_fraction_of_two_letter_symbols_loses_its_bar.md) is now an underline.

**Test.** `test_the_choices_of_common_forms_are_marked`.
