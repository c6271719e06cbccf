# An attribute that Markdown unescapes was not held

Status: fixed

**Script:** `escaped_attribute_is_not_held`. Found by an independent tester, a model, whose part was privacy and guards.

**How it showed.** A host left a tag's quote open, and wrote `style\=` in the next paragraph. Renderers removed the
backslash, and the browser fetched the address.

**Cause.** The hold-back searched the source for a list of attributes, and a renderer rewrites that source.

**Fix.** The hold-back now [lets only plain Markdown through](../only-plain-markdown.md). It holds at the tag, whatever
follows.

**Test.** `test_active_text_is_held_wherever_it_is_cut_and_released_unchanged` in `tests/gateway/test_holdback.py`, and
`tests/gateway/test_holdback_rendered.py`.
