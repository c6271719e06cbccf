# A damaged genesis had no remedy

Status: fixed

Testers, who were models, saw it on 0.5.0 and after. It has no script.

**How it showed.** A node with a damaged `genesis.json` stopped without saying what to do. A damaged `network`, which holds its digest, was called an edit of the genesis.

**Fix.** Both name the file, and say to delete the genesis and join again. The node doesn't do that by itself, since it can no longer tell whether a link is for its own network.

**Test.** The four cases of `test_a_damaged_genesis_or_its_digest_is_named_with_a_remedy_that_works` failed before.
