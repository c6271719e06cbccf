# A user's own system prompt misses the cache

Status: no fix is possible

Script `system_prompt_before_a_document_is_not_cached`. Found by an independent tester, a model.

**How it showed.** One user sent the same 8 KB system prompt before a different 6 KB document each time. The requests were placed by their documents, went to
different hosts, and 1 of 10 hit.

**Why it stays.** [Sharing by lot](../sharing-by-lot.md) makes the miss the rule, wherever the requests go. For an undrawn user's second conversation to hit, the host
must keep the first one's state, and find it by one of two things:

- The text. Then a stranger with a right guess finds it too, which is the leak that the lot closes.
- Something that only this gateway has, such as a salt or a proof. Then the hit itself tells the host that both are one user's, however the secret is blinded.
  That links all of a user's conversations in an application.

Placing by the system prompt instead would help only the drawn sixteenth, and would send all documents under one application's prompt to the same few hosts, where
they could no longer be shared.

**Test.** `tests/routing/test_listed_texts.py` shows the miss, and the hit for a user who accepts that link by choosing `own`.

**Cost.** By default the system prompt is read once for each conversation, until it is [listed](../listed-texts.md).
