# Common forms' choices still had no mark

Status: fixed

A tester, a model, found it in commit 9d86f1a1, before any release had it.

**How it showed.** Opposite forms read alike. An underlined option had no mark in a line of two questions, in `Sex: M / F Age: 41`, among amounts or times, or if it had over four words.

**Cause.** [The first fix](a-choice-is-shown-only-by-its-look.md) guessed what an option is: a few plain words, after the line's last colon or question mark, and outside running prose.

**Fix.** [Nothing is guessed](../marking-a-pdf-s-looks.md): every word that stands out is marked.

The new test showed two more causes. A dotted underline was no bar, so rows of dots now count too.
And an underlined Yes over a No was read as the fraction `[Yes over No]`. A capital with a small letter after it now makes a word, which is a fraction's part only if the bar stands in a line.

**Test.** `test_the_choices_of_common_forms_are_marked`.
