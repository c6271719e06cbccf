# A past committee's keys can show a returning node a false history

Status: no fix is possible

It is K5, which the threat model has long listed. It has no script.

**How it shows.** Three of four founding relays run the genesis again. A node that knows only the genesis, and reaches only them, takes a lease on a ledger without the network's verdicts.

**Cause.** A node that has been away trusts each committee to name the next, and keys stay valid for good.

**What was tried.** The stop on [two branches](../halting-not-forking.md#two-branches) catches it only if the node also hears a true relay, and the branches parted lately. Accepting evidence of any age
was rejected: the keys of any past committee, even of one founder, could then stop the whole network. Refusing checkpoints above some age would break `network.json`, and the promise that a follower catches up from any distance.
The known cure is voting keys that evolve and are erased. That needs a forward-secure aggregate signature, which none of the project's libraries has, and doesn't help against a seat that keeps its old keys on purpose.

**Why no rule can help.** The false history is one that could have been true: the same keys, signing the same blocks, in a network where no one else joined. A node that reaches only them gets
the same messages in both cases, with fresh answers to its nonces, so it must serve in both or refuse in both. A limit on a checkpoint's age refuses the true one, which must come back with no edit of a folder, and
still admits a false one that is younger, as the test's is. Only news from outside the ledger tells them apart, and that is what a new join link is.

**Test.** `tests/ledger/test_branches.py::test_a_past_committees_keys_cannot_show_a_returning_node_a_false_history` is expected to fail.
