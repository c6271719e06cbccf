# Restarts put one user's system prompt on the bulletin

Status: fixed

**Script:** `restarts_put_one_users_prompt_on_the_bulletin`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** A user who had drawn the lot started a gateway for each of three chats. A stranger then picked their system prompt out of 1,000 on the public ledger.

**Cause.** [One user never looks like many](system_prompt_reaches_the_bulletin.md) because a gateway uses its draw for a part once in 100 s. The draw outlasts a
restart, and the memory of using it didn't.

**Fix.** A gateway that starts with a stored ledger opens no conversation as drawn for 100 s. Storing the claims would have put hashes of prompts on disk, and
resting at every start would have kept a new test network from sharing anything.

**Test.** `tests/routing/test_slots.py::test_one_gateway_lists_nothing_however_often_it_asks_or_restarts`. Since [listed texts](../listed-texts.md), a tag counts each gateway once, and there is no rest.

**Cost.** A gateway that never runs for 100 s adds nothing to shared caches with a first turn. It still reads them.
