# An alias had another model answer for a new one

Status: partly fixed

Script `alias_answers_for_a_new_model`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** A gateway with the alias `*=standin` slept while the founders added a model. As it woke, `standin` answered under the new model's name.

**Cause.** The name was resolved on whatever roster the gateway had. A resting gateway also refused a new model at once, and checked requests against a replaced model's limits.

**Fix.** A name that is not the network's own waits for a lease, and is refused without one. A lease alone is too little, since it outlasts a short sleep. So if the roster is over three blocks old, the gateway first asks for a newer one. A resting gateway wakes before it resolves any name.

It first gave up after 3 s, and so applied the alias while its entries were silent. It now waits until a block comes, or its lease ends.

**Cost.** Some aliased queries wait a round trip to an entry. In a halt they wait for the lease to end and are refused, while others are still served.

**What is left.** For three blocks after a model is added, an alias can still stand for its name. Requests that stay on the machine, such as `count_tokens`, use the roster as it is.

No fix is possible without refusing right queries. Only a block that was made after a query arrived can show that no model was added before it. So every aliased query would wait for one, and any with a shorter deadline would fail.

**Tests.** `tests/gateway/api/test_aliases.py`. `test_no_alias_is_applied_to_a_model_that_was_added_a_block_ago` is expected to fail.
