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
| Only a gross slip fails | T10 and T12 pass | Unharmed on those three, which it marks. But on SmolLM2-360M, two new chats drew gross slips with no mark |

The second rule is as safe as the marks are complete, so we searched for a gap in them, and [found one](a-short-mix-draws-a-gross-slip.md) within a quarter of an hour on four shared cores. A chat of 88 tokens and a searched seed gave an honest host's
answer a margin of 11.6, and no mark. Under that rule a stranger could have had such a host dropped for good, with all of its operator's. So the attempt failed.

That gap is closed, and we know of no other. But it had outlasted [every earlier search](../one-token-is-no-proof.md), its fix is again a count of tokens, and Granite and founders' own models are hardly searched.
The rule would only turn a cheat's doubling suspensions into a drop.

**A general rule: one lead.** What can't be convicted is checked as a held answer is, so that colluders pass 1 in 25,000 and not 1 in 24 (`experiments/audits/one-lead-for-marked-answers.patch`).
We marked every answer for 90 simulated seconds, with prompts of 1,000 tokens and one seed a row.

| Hosts | Load, of the peak's | Answers, all complete | Jurors who read each: a lead of 2 | ... a held answer's | Hearings that full jurors then declined |
|---|---|---|---|---|---|
| 6 | 50% | 177 | 2.0 | 2.0 | 0 |
| 8 of 12 | 30% | 215 | 2.3 | 4.0 | 402 |
| 12 | 50% | 354 | 2.3 | 5.0 | 2,716 |
| 40 | 30% | 717 | 2.0 | 9.7 | 636 |

We had computed that it would close clubs with a few people off. It didn't close this one. It failed on privacy and room. Most JSON and a quarter of code is marked, and with 9.7 jurors a colluder reads 82% of those prompts,
where with two it is 39% (computed). Jurors were full at under a third of the peak, and with a lead of 2 they declined nothing. A run of 40 hosts at half of the peak had not ended when we stopped it. The rule also drops no one.
So a few forged tokens, by a host that answers probes honestly, remain [a limit of the design](../../docs/threat-model.md#limits-of-the-design).

**Tests.** 0.5.0 had made three tests accept the lesser grades. Their old assertions are back beside them in `tests/models/llama`, and are expected to fail: `test_a_gross_cheat_is_dropped_for_one_users_answer` (T10),
`test_a_host_that_ignores_a_costly_schema_is_failed` (T11) and `test_a_forger_cannot_escape_a_drop_by_marking_its_answer` (T12). So is `test_unrelated_logits_and_a_token_against_its_own_fingerprint_are_proof`.

## Checked on its return

Such a host now [returns with each answer checked](../caught-cheats.md), for as long as its term. It is still never dropped, so the three tests still fail.
