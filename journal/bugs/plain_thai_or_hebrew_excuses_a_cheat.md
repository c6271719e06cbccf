# Plain Thai or Hebrew counts as a long run

Status: fixed

A tester, which is a model, found it with `plain_thai_or_hebrew_excuses_a_cheat`.

**How it shows.** After two sentences of Thai, no token of an answer is unsteered. So a cheat that answers probes honestly is only doubted, though every answer is audited. A doubted answer is never released if it was held.

**Cause.** SmolLM2 spells such scripts in bytes or single letters, so a few tokens make up most of any text. [The rule against untrained tokens](untrained_tokens_make_an_honest_host_drift.md) takes 16 tokens in three quarters of 192 for a long run. We measured the commonest tokens' share, in the worst stretch:

| Text | 8 of 256, the earlier rule | 16 of 192 | 13 of 192 |
|---|---|---|---|
| Thai, 328 tokens | 0.73 | 0.91 | 0.85 |
| Hebrew, 534 tokens | 0.52 | 0.76 | 0.69 |
| A mix of 13 untrained tokens, 240 long | 0.60 | 1.00 | 1.00 |

**Fix.** No share of tokens separates these rows, so [runs are now told by embeddings](../alike-tokens.md), and the bytes of one letter count as one token. That page has the figures, the cost and what failed.

The tests are `test_plain_thai_is_no_long_run` and `test_a_script_that_is_spelt_in_bytes_is_a_run_only_if_its_letters_repeat` in `tests/models/llama/test_crafted_requests.py`.
