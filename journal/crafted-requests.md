# What counts when the accuser chose the request

*In part replaced: a steered token is now excused only in [a marked answer](convictable-or-checked.md).*

This narrows [Noise is not proof](noise-is-not-proof.md), which took two errors to be beyond rounding. With a chosen prompt and seed,
[neither is](bugs/one_completion_gets_honest_hosts_dropped.md). But counting only probes lets [a host that spares them](bugs/cheaper_weights_are_never_punished_if_probes_are_spared.md) go free.
So some of a user's transcript must count, and the question is which part a requester can't reach.

*[A later search](one-token-is-no-proof.md) tipped plain text in a chat too, and changed the rule again.*

## How far a requester can push rounding

Each search read a prompt by llama.cpp's two attention paths on one CPU, and climbed on how far apart the logits stayed over the next 32 tokens of ordinary prose.
An honest median is about 0.1, the limit for a suspension is 0.36 on the 135M model and 0.29 on the 360M, and 4-bit weights give about 0.5. Each ran for 10 to 25 minutes on one core.

| The requester writes | Worst single token | Worst median, 135M | 360M |
|---|---|---|---|
| A raw prompt, control tokens included | Over 2 | **0.45** | **0.50** |
| Control tokens, after the template's start | 2.3 | 0.12 | 0.21 |
| Plain text in a chat | 0.35 | 0.12 | 0.09 |
| Runs and cycles of 400 or 1,200 tokens in a chat (116 tries, no climb) | 0.7 | 0.12 at most, on either | |

The first row undid the plan that we began with, which was to take medians over a long answer and skip runs. An earlier sample of 63 chaotic prompts had never passed 0.12, so we
took chaos to end with the run. It can last: on the 360M model, an honest engine's varied 64-token answers to one 26-token prompt had medians of 0.45 to 0.52, every time. No
threshold tells that from 4-bit weights. What does is who wrote the prompt's beginning, where the model forms the attention sink that all later tokens lean on.

## The rule

A token is **unsteered** if the request has a chat template and no control token among the given ones, the grammar allowed the model's favourite, and over half of the eight tokens before it differ.
The last condition lapses after a gross margin on an unsteered token, or [a cheat would write runs of its own](bugs/padded_junk_is_never_punished.md).

| Grade | When | On a user's answer | On a probe |
|---|---|---|---|
| Fail | An exact error. Or three different unsteered tokens that contradict their own right fingerprints. Or a gross median over 24 different ones | Drops | Drops |
| Drift | That median is twice the spread's tolerance, or past the margin's | Suspends | Suspends |
| Slip | Any other error that used to be proof | Doubt | Drops |
| Doubt | Past a tolerance | Doubt | Suspends |

The engine isn't told who chose the request. It gives the finer grade, so a grade can be remembered by its transcript alone. Drift goes before slip, or a cheat would add a slip to hide its drift.

## Options that fell

| Option | Why not |
|---|---|
| The juror reads again by another slicing, and doubts if it differs from itself | Not built. Each slicing is one more draw of the same noise. A search can pick the prompt on which only the host's draw is off |
| One contradicting token, if its fingerprint is close | A seed picks the 16 logits, so a search makes one fingerprint look close. It can't do three at once |
| Count only a token's first use | A loop then has ten tokens, all honest, and the junk cheat was never failed. With all uses, it fails in 7 of 16 answers on the 135M model |
| Count every doubt | Crafted requests draw doubts at will |
| Hide the probes | A host can always serve honestly whatever might be one |

## The check

Honest engines then answered and judged crafted requests: raw runs of control tokens, the climbed prompts, runs in a chat, cycles of one to eight words forced by a schema, forced runs between new words, and
extreme penalties, at temperatures up to 2.

| Model | Requests | Pass | Doubt | Slip | Drift or fail | Worst median that counted |
|---|---|---|---|---|---|---|
| 135M | 260 | 254 | 2 | 4, those of the tester, a model, which used to fail | 0 | 0.11 |
| 360M | 120 | 100 | 20 | 0 | 0 | 0.09 |

No unsteered token came within an eighth of contradicting its fingerprint.

This is evidence and no proof: the searches were short, on one CPU and two small dense models. It is why drift only suspends, and a fail needs a median of 1.

## What it costs

A host that spares probes is now only doubted for raw completions, answers of under 24 different tokens, an early end, and forged tokens with spoilt fingerprints, up to nearly half of the different ones.
[Tests record that loss](bugs/gross_errors_are_only_doubted.md). Before, most of those dropped it.
A doubt releases no held answer. A transcript has no date, so a host that once drifted can be suspended for it again.
