# Links and agents' plain-text commands are not held

Status: open

This is what is left of K32, a known issue of 0.3.0. It has no script. JSON escapes, its third part, are [held now](../only-plain-markdown.md).

**How it shows.** A cheating host can stream a link, which an app that previews links then loads, and so learn the user's address. It can
also stream a command in the plain-text syntax of an agent such as aider.

**Why it stays.** Both are plain Markdown, which we decided to stream. An agent's syntax is whatever its prompt defines, so only holding every
answer covers it. Links could be held, but apps also make links of bare domain names, which look like file names and code. We did not try it.
`audit_always` with `whole_answers` holds everything.

**Test.** Both tests of `tests/gateway/test_unheld.py` are expected to fail.
