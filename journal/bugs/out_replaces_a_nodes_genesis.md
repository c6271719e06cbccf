# `--out` replaced a node's genesis

Status: fixed

**Script:** `out_replaces_a_nodes_genesis`. Found by an independent tester, a model, who reviewed the fixes to commands.

**How it showed.** `network share --out genesis.json` in a relay's folder wrote a join file there, and the relay never started again.

**Cause.** [`--out` replaces only a join file](out-replaces-any-file.md), and a genesis reads as one.

**Fix.** A `genesis.json` beside a node's key is refused.

**Test.** `test_out_replaces_only_a_join_file_and_says_if_that_was_another_networks`, in `tests/cli/test_effects.py`.
