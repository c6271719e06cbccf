# Restarts that keep only the key reached the bulletin

Status: fixed

**Script:** `restarts_without_state_reach_the_bulletin`. Found by an independent tester, a model, who reviewed [the rest after a restart](restarts_put_one_users_prompt_on_the_bulletin.md).

**How it showed.** A gateway that kept only its key, and joined by the genesis each time, took each start for its first, and so put its user's system prompt on the bulletin.

**Fix.** Every gateway rests for 100 s after its start, unless it has no stored block and the network itself is under 100 s old. That exception lets a new test network share parts at once.
The script's network is that new, so it was rerun as a copy that first waits 100 s.

**Test.** `tests/routing/test_slots.py::test_one_gateway_lists_nothing_however_often_it_asks_or_restarts`. Since [listed texts](../listed-texts.md), a tag counts each gateway once, and there is no rest.
