# JSON mode garbled Granite's keys

Status: fixed

Found by an independent tester, a model, with the script `json_mode_garbles_keys`.

**How it showed.** Granite wrote `".title"` for `"title"`, in 4 of 16 ordinary prompts, and jurors passed it.

**Cause.** The grammar allowed no whitespace after `{`. The model had taken that token to write a new line next, and chose junk when that was masked.

**Fix.** Between any two parts of the JSON the grammar allows one space, or up to two new lines and 40 characters of indent. Tools' arguments had the same fault, and have the same rule.
llama.cpp's own grammar allows 20, which is only five levels of four spaces.

Older releases of llguidance repeat `whitespace_pattern` without limit, so that a bound in it does nothing. Its pull request 370 changed that, and a test shows that our pinned release keeps the bound.

**Cost.** A model that indents now spends tokens on that, so an answer may reach a tight `max_tokens`. Jurors grade by the same grammar, so transcripts name [new rules](../formats-of-0-6.md).

**Tests.** `test_json_may_have_any_usual_layout`, which fails on 0.5.0, and `test_json_cannot_be_filled_with_whitespace`. The script and its control hold.
