# `hearthnet chat` joined up an image that was not held

Status: fixed

**Script:** `chat_joins_up_an_unheld_image`. Found by an independent tester, a model, whose part was privacy and guards.

**How it showed.** A host wrote `!`, a carriage return and `[chart](URL)`. The command printed a whole image.

**Cause.** The terminal's filter deletes carriage returns, after the hold-back has searched the text.

**Fix.** The hold-back now [lets only plain Markdown through](../only-plain-markdown.md). It holds at any control character
but a tab or a line's end. So the only unchecked carriage return that the filter deletes is one before a line feed, which
joins nothing.

**Test.** `test_active_text_is_held_wherever_it_is_cut_and_released_unchanged` in `tests/gateway/test_holdback.py`, and
`tests/gateway/test_holdback_rendered.py`.
