# Mermaid blocks and styles in other spellings were not held

Status: fixed

**Script:** `mermaid_and_styles_are_not_held`. Found by an independent tester, a model, whose part was privacy and guards.

**How it showed.** Six spellings streamed unchecked, among them `<pre class='mermaid'>`, a fence with a character reference,
and `{style=...}`.

**Cause.** The hold-back knew one spelling of a Mermaid fence, and attributes only after a tag.

**Fix.** The hold-back now [lets only plain Markdown through](../only-plain-markdown.md). It holds at any tag, at any fence
whose label is not one plain word, and at an attribute after a brace.

**Test.** `test_active_text_is_held_wherever_it_is_cut_and_released_unchanged` in `tests/gateway/test_holdback.py`, and
`tests/gateway/test_holdback_rendered.py`.
