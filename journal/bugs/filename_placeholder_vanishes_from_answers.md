# A placeholder vanished from answers

Status: fixed

Found by an independent tester, a model, with the script `filename_placeholder_vanishes_from_answers`.

**How it showed.** SmolLM2 wrote `the file ""`, with its control token `<filename>` between the quotes.

**Cause.** A control token has no text. SmolLM2 and Granite have some of StarCoder's, which people also write as placeholders. `<reponame>` is even an end token.

**Fix.** `<filename>`, `<reponame>` and `<repo_name>` are never sampled, so the model uses plain tokens. Giving them a text would change the vocabulary's digest, which the ledger holds.

**Cost.** On these models each token's logits are copied once more. That was not timed.

**Test.** `test_a_placeholder_that_is_also_a_control_token_leaves_no_hole`. The script and its control hold.
