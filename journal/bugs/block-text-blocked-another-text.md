# `block-text` blocked another text than the published one

Status: fixed

A tester, a model, found it by reading, and confirmed it on real processes. It was never released.

**How it showed.** A request with a long first message was sent as `public`. Given that request, `block-text` voted on a tag that was not listed, which would have left the system prompt public.

**Cause.** The vote took the request's longest text, which includes the first message. `public` lists only tools and system messages.

**Fix.** `block-text` and `release-text` take the longest of the request's texts whose entry they would change.

**Test.** `tests/routing/test_slots.py::test_founders_block_what_a_request_has_published_though_its_first_message_is_long`.
