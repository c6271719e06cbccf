# A lost operator key is replaced in silence

Status: fixed

The script is `lost_operator_key_is_replaced_in_silence`. An independent tester, a model whose part was the operator's tools, found it.

**How it showed.** A host that was restored from `node.key` alone made a new operator key, and said "linking to its doors" for good. It then refused
the right key, and advised a new folder.

**Cause.** The ledger ignores a node that changes its operator, and nothing compared the folder's key with the listed one.

**Fix.** No operator key is made for a node key that exists: the start stops, and asks for `--operator`. The machine's default key may still be a
wrong one, so a node that is listed or founding compares, and reports `wrong_operator` with the remedy. The refusal of another `--operator` says how
to replace a wrong key. We don't replace it ourselves, since that file may be the only copy of a vote.

**Tests.** `tests/node/test_operator_key.py` and `test_a_node_with_another_operator_key_than_the_ledger_s_says_so`.

**Limit.** A node that is neither listed nor founding has nothing to compare a given or default key with.
