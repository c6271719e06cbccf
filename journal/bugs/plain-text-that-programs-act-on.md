# Links and agents' plain-text commands are not held

Status: partly fixed

Links are [held since 0.5.0](../only-plain-markdown.md#links), by the middle rule below. Bare names and commands are not.

This is what is left of K32, a known issue of 0.3.0. It has no script. JSON escapes, its third part, are [held now](../only-plain-markdown.md).

**How it shows.** A cheating host can stream a link, which an app that previews links then loads, and so learn the user's address. It can
also stream a command in the plain-text syntax of an agent such as aider.

**Why it stays.** Both are plain Markdown, which we decided to stream. An agent's syntax is whatever its prompt defines, so only holding every
answer covers it.

**The attempt.** We added triggers for links, and asked linkify-it-py which of seven spellings it makes a link of. With no public answers at hand, the cost is the share of
388 pieces of Python's own reference, of 1,200 characters each, that is held.

| Also held | Links that get through | Pieces held |
|---|---|---|
| Nothing | 7 | 11% |
| `://`, `www.` and Markdown's links | 4, such as `example.com/a` | 13% |
| Any dot before two letters too | None | 45% |

The middle rule stops no cheat, who picks the spelling. The last holds nearly all text about code or files, and colluders read 68% of held prompts. Neither was kept.
`audit_always` with `whole_answers` holds everything.

**Test.** In `tests/gateway/test_unheld.py`, `test_a_link_that_an_app_would_preview_is_held` passes, and `test_an_agent_s_plain_text_command_is_held` is expected to fail.

**A second attempt.** This is K21 of the list for 0.5.0. We measured holding only names that end in one of 1,448 real top-level domains. But `py`, `md`, `sh`, `name` and `id` are among them. The pieces held rose from 12% to 19% of
Python's reference, and from 10% to 41% of 285 pieces of its library's code. It was not kept.

**A third.** We spared names that are in the prompt, taking the 12,000 characters before a piece as its prompt. That held 16% of 387 pieces of the reference, against 12% now, and 29% of 314 pieces of code, against 14%.
Holding only names with a path cost nothing, but stops no cheat, who can put its mark in a subdomain. Neither was kept.
`test_a_bare_name_that_an_app_would_preview_is_held` is expected to fail.
