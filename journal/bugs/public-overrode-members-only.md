# `public` published the text of a `members_only` prompt

Status: fixed

A tester, a model, found it by reading, and confirmed it on simulated nodes. It was never released.

**How it showed.** An application sent `Hearthnet-Cache: public` to a gateway with `members_only`. Its system prompt was listed, so any uninvited host could fetch it.

**Cause.** `members_only` kept a prompt from the lot, but not from being declared.

**Fix.** Such a prompt offers nothing. A gateway refuses the two settings together.

**Test.** `tests/routing/test_redrawn_lots.py::test_only_a_shared_or_public_first_turn_to_any_host_draws_the_lot`.
