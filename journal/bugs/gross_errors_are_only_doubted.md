# Some gross errors in a user's answer are only doubted

Status: open

Found by an independent reviewer, a model, who saw that three tests had been weakened for [the rule on crafted requests](../crafted-requests.md).

**How it shows.** 0.3.0 dropped a host for one answer with a loop, an early end, blank fingerprints on 24 tokens, or one token against its own fingerprint. These now only bring probes, so a host
that answers probes honestly stays. So did one that wrote 40 true tokens and then 15 of its own, through 23 answers. 0.3.0 dropped it at the eighth.

**Cause.** A requester can make an honest host's answer look like that at a few tokens, so a fail needs three contradictions, or a median over 24 different tokens. We know no rule that is sound on both sides.

**Tests.** These keep the old expectations, and are expected to fail:

- `tests/models/llama/test_cheats.py::test_a_gross_cheat_is_dropped_for_one_users_answer`, for `junk` and `truncate`. `partial` still fails on this seed, and must.
- `tests/models/llama/test_engine.py::test_a_short_answer_with_blank_fingerprints_fails`
- `tests/models/llama/test_innocents.py::test_unrelated_logits_and_a_token_against_its_own_fingerprint_are_proof`

`tests/models/llama/test_crafted_requests.py::test_a_forged_ending_counts_though_its_fingerprints_are_spoilt` has the forged ending.
