# An alias had another model answer for a new one

Status: fixed

Script `alias_answers_for_a_new_model`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** A gateway with the alias `*=standin` slept while the founders added a model. As it woke, `standin` answered under the new model's name.

**Cause.** The name was resolved on whatever roster the gateway had. A resting gateway also refused a new model at once, and checked requests against a replaced model's limits.

**Fix.** A name that is not the network's own waits for a lease, and is refused without one. A lease alone is too little, since it outlasts a short sleep. So if the roster is over three blocks old, the gateway first asks for a newer one. A resting gateway wakes before it resolves any name.

It first gave up after 3 s, and so applied the alias while its entries were silent. It now waits until a block comes, or its lease ends.

**Cost.** Some aliased queries wait a round trip to an entry. In a halt they wait for the lease to end and are refused, while others are still served.

**The last three blocks.** That left an alias standing for a name for three blocks after a model got it. Only a block that was made after a query arrived can show that no model was added before it.

| Option | Why not, or why |
|---|---|
| Every aliased query waits for such a block | 1.6 s at the median, and up to 2.6, in 100 simulated waits. Apps that use an alias would pay that on every query |
| The ledger announces a name a lease before it adds the model | By argument: founders who add one model and retire another at once would leave the network with none, and so with no pool |
| An alias comes before the network's names | `*` would hide every model |
| **A name's first query waits for such a block** | Chosen. A name that is first asked for after a model got it is never aliased |

A name that was already in use as an alias goes over to the model within three blocks. So `add-model` says that it is in effect only after three blocks. Someone who learns of the model sooner, from another node,
and had used its name as an alias, can still get that alias's answer for those seconds.

**Cost.** The first query for each aliased or unknown name, in each run of a gateway, waits that 1.6 s. Requests that stay on the machine, such as `count_tokens`, use the roster as it is.

**Tests.** `tests/gateway/api/test_aliases.py`.
