# Some cheats on real models are only doubted or suspended

Status: open

K20 of the list for 0.5.0, with [the loosened tests](../tests-loosened-in-0-5-0.md) T10 to T12. It is known from the threat model, and has no script.

**How it shows.** A host that answers probes honestly is only doubted for steered tokens, for under 12 forged ones, or for ignoring a schema that crashes the compiler. Colluders pass up to 1 in 24 of its marked answers.
Junk, a cut answer, an ignored costly schema or a marked forgery only gets it suspended.

**Cause.** A crafted request can make [an honest host look the same](../convictable-or-checked.md).

**Attempts.** We built two stricter rules, and ran them on SmolLM2-135M. The honest host answers the three searched prompts of `test_prompts_that_tip_the_model_do_not_count_against_an_honest_host`, where its worst margins
are 21 to 28. A blunder is 9.6.

| Rule | Cheats | An honest host |
|---|---|---|
| Every slip and blunder fails: `experiments/real_models/slips-drop.patch` | All four tests below pass | Failed on all three prompts, so anyone could have it dropped. Also failed by a juror whose clock we made too fast for its grammar, which is all that T11's cheat shows |
| Only a gross slip fails | T10 and T12 pass | Unharmed while it marks those answers. Failed on all three without the mark |

The second rule is thus as safe as the marks are complete. We found no gap in them: of 60 more crafted chats, 41 had no mark, and their worst margin was 0.3. So leaving it out is a judgement, and no run refutes it.
But [earlier searches](../one-token-is-no-proof.md) each found a road that the last had missed, founders can add models that no one has searched, and one gap would let a stranger drop every host for good. It would only turn a
cheat's doubling suspensions into a drop.

Giving marked answers a held answer's lead would close clubs of 7 to 18 whenever a few are off (computed).

**Tests.** 0.5.0 had made three tests accept the lesser grades. Their old assertions are back beside them in `tests/models/llama`, and are expected to fail: `test_a_gross_cheat_is_dropped_for_one_users_answer` (T10),
`test_a_host_that_ignores_a_costly_schema_is_failed` (T11) and `test_a_forger_cannot_escape_a_drop_by_marking_its_answer` (T12). So is `test_unrelated_logits_and_a_token_against_its_own_fingerprint_are_proof`.
