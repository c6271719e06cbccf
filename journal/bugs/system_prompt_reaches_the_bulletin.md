# One user's system prompt was named on the ledger

Status: fixed

Script `system_prompt_reaches_the_bulletin` (K29). Found by an independent tester, a model.

**How it showed.** Four chats under one system prompt put its hash in the public bulletin, where a stranger picked it out of 1,000.

**Cause.** A host asked for a slot at the third new conversation within seconds, and can't tell one user from three.

**Fix.** Hosts count only prompts that [drew the lot](../sharing-by-lot.md). That alone left one user in 16 listed as before. So a gateway also claims its lot for
only one new conversation with a part in 100 s, which is the rate that a slot is meant for. Its repeats look like any undrawn prompt, and still hit what the
first one cached. The script holds with the user drawing the lot.

**Tests.** `tests/routing/test_slots.py::test_one_gateway_lists_nothing_however_often_it_asks_or_restarts` and
`test_the_bulletin_names_no_part_that_only_undrawn_users_send`.

**Cost.** A part needs about 50 users before it gains a slot, so a small network's bulletin is mostly empty. One person with several gateways counts as several.
A stranger who guesses the part can claim the lot twice, and see whether a drawn user's prompt makes the third: drawn users have no protection.
