# A simulation spoiled the cache of the founding committee

**Found by** a run of the ledger's, the audits' and the lab's tests in shared processes. No release had it.

**How it showed.** `test_a_node_that_can_prove_a_verdict_of_another_branch_stops_the_ledger` ended in a `KeyError` inside cachetools. That depended on the tests before it.

**Cause.** `founding_committee` is cached by its scheme of signatures, and a scheme was hashed by its fields. A simulated scenario swaps the fields of `BLS`
for cheap ones, and then puts them back. So a key that was cached meanwhile changed its hash, and the next network in that process could not evict it. Real nodes swap nothing.

**Fix.** A scheme is hashed and compared by identity. Nothing else compared schemes.

**Test.** `tests/ledger/test_founding_committee.py` gave the same `KeyError` without the fix.
