# A fraction such as Na over K lost its bar

Status: fixed

A tester, a model, found it in commit f21fadc2.

**How it showed.** A stacked fraction alone in its line was read as two plain lines, if it had a symbol such as Na or Hb.

**Cause.** To keep an underlined Yes over a No from being a fraction, a capital with a small letter after it had been made a word.

**Fix.** The bar's place decides. An underline hugs the word over it, and a fraction's bar is about as far from both parts.

**Test.** `test_a_fraction_of_symbols_with_small_letters_keeps_its_bar`.
