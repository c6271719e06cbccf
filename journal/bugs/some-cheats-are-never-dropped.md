# Some cheats on real models are only doubted or suspended

Status: open

K20 of the list for 0.5.0, with [the loosened tests](../tests-loosened-in-0-5-0.md) T10 to T12. It is known from the threat model, and has no script.

**How it shows.** A host that answers probes honestly is only doubted for steered tokens, for under 12 forged ones, or for ignoring a schema that crashes the compiler. Colluders pass up to 1 in 24 of its marked answers.
Junk, a cut answer, an ignored costly schema or a marked forgery only gets it suspended.

**Cause.** A crafted request can make [an honest host look the same](../convictable-or-checked.md).

**Why it stays.** Nothing more was tried. Giving marked answers a held answer's lead would close clubs of 7 to 18 whenever a few are off (computed).

**Tests.** 0.5.0 had made three tests accept the lesser grades. Their old assertions are back beside them in `tests/models/llama`, and are expected to fail: `test_a_gross_cheat_is_dropped_for_one_users_answer` (T10),
`test_a_host_that_ignores_a_costly_schema_is_failed` (T11) and `test_a_forger_cannot_escape_a_drop_by_marking_its_answer` (T12). So is `test_unrelated_logits_and_a_token_against_its_own_fingerprint_are_proof`.
