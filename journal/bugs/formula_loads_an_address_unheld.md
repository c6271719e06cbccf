# A formula that loads an address was not held

Status: fixed

**Script:** `formula_loads_an_address_unheld`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** A cheat answered `$$\style{background:url(ADDRESS)}{x^2}$$`. It streamed unchecked, and a page with MathJax 3 fetched the address with no click.

**Cause.** The hold-back knew Markdown and HTML, and chat clients also draw TeX.

**Options.** Holding every backslash before a letter is a rule and not a list, but it would hold all mathematics, Windows paths and code with a `\n`. Holding `url(`
is beaten by CSS escapes and by macros.

**Fix.** The commands that set a style, load something or define another command are held. So are `&#` and `&bsol`, since MathJax reads the page after Markdown has
decoded those, and the same commands with a `<br>` or an invisible character inside.

**Test.** Nine cases of `test_active_text_is_held_wherever_it_is_cut_and_released_unchanged`, in `tests/gateway/test_holdback.py`.

**Cost.** It is a list, of MathJax's and KaTeX's own commands as we know them, so a client's extension could add another. A word after a backslash waits for its end.

**From the same tester's leads.** JSON's `\b`, `\f`, `\r` and `\u` after `!` or `<` are now held too, and with them mathematics such as `0<\frac12`. MDX, which runs whatever stands in braces, and directives that a client
turns into elements are not: both are a client's own syntax, like [an agent's](plain-text-that-programs-act-on.md).

The tester also saw that three older scripts of the hold-back had stopped testing anything. They make hosts cheat by setting a field of the stand-in, which another fix had renamed. It has
its name back, and all three hold with hosts that do cheat.
