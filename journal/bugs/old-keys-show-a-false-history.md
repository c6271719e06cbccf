# A past committee's keys can show a returning node a false history

Status: open

It is K5, which the threat model has long listed. It has no script.

**How it shows.** Three of four founding relays run the genesis again. A node that knows only the genesis, and reaches only them, takes a lease on a ledger without the network's verdicts.

**Cause.** A node that has been away trusts each committee to name the next, and keys stay valid for good.

**What was tried.** The stop on [two branches](../halting-not-forking.md#two-branches) catches it only if the node also hears a true relay, and the branches parted lately. Accepting evidence of any age
was rejected: the keys of any past committee, even of one founder, could then stop the whole network. Refusing checkpoints above some age would break `network.json`, and the promise that a follower catches up from any distance.
The known cure is voting keys that evolve and are erased. That needs a forward-secure aggregate signature, which none of the project's libraries has, and doesn't help against a seat that keeps its old keys on purpose.

A new join link cures a node.

**Test.** `tests/ledger/test_branches.py::test_a_past_committees_keys_cannot_show_a_returning_node_a_false_history` is expected to fail.
