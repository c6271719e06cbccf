# An alias had another model answer for a new one

Status: partly fixed

Script `alias_answers_for_a_new_model`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** A gateway with the alias `*=standin` slept while the founders added a model. As it woke, `standin` answered under the new model's name.

**Cause.** The name was resolved on whatever roster the gateway had. A resting gateway also refused a new model at once, and checked requests against a replaced model's limits.

**Fix.** A name that is not the network's own waits for a lease, and is refused without one. A lease alone is too little, since it outlasts a short sleep. So if the roster is over three blocks old, the gateway first asks for a newer one. A resting gateway wakes before it resolves any name.

**Cost.** Some aliased queries wait a round trip to an entry, and at most 3 s if no block comes.

**What is left.** For three blocks after a model is added, or for a lease if the entries are silent, an alias can still stand for its name. Requests that stay on the machine, such as `count_tokens`, use the roster as it is.

**Tests.** `tests/gateway/api/test_aliases.py`.
For what is left, `tests/gateway/api/test_aliases.py::test_no_alias_is_applied_to_an_old_roster_while_the_entries_are_silent` is expected to fail.
