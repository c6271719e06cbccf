# A model's sampling defaults

**Problem.** A request with no settings was drawn at temperature 1 from the whole vocabulary, and a file's own
`general.sampling.*` was ignored (the script `sampling_defaults_of_a_model_are_ignored`). Most apps send none. In a
first trial, `smollm2-360m` then named an invoice's town rightly in 101 of 300 answers, and with Ollama's defaults in 182.

**Choice.** `calibrate` records the file's settings in the model's `features`. A gateway fills in each one that its
client left out, from that record or else from Ollama's: 0.8, `top_k` 40 and `top_p` 0.9. It reads only the ledger, so
all gateways agree, and a request is complete before anyone signs it.

| Option | Why not |
|---|---|
| Change `Request`'s defaults | Self-tests rest on them, and so do the stand-in's frozen answers |
| Hosts read the file, and a request says "unset" | Every field gains a second meaning, and a Response could not report what was used |
| Gateways read the file, or learn it from a host | Those that have neither would send other values, which names them |
| A field of `Model` | It is hashed into ids, so any new field makes another network |
| Ollama's old `repeat_penalty` of 1.1 too | Its manual now gives 1.0 (`docs/modelfile.mdx` at its commit 017461db), though older copies of `DefaultOptions` have 1.1. The gain above was without it |

A model that an earlier release calibrated has no such entry, and so gets Ollama's. The built-in models' files have no
settings of their own. The chat page and the terminal sent a temperature of 0.5 to make up for the old default, and now
send none.

**Probes.** They had temperature 1 and no cut-off, like most queries. With the new defaults in queries alone, a cheat
could have been honest at exactly those settings. So a probe gets the same defaults, and [the day](the-day-of-a-prompt.md).
A newcomer's challenge is no secret, and stays as it was.

**Do the tolerances hold?** `calibrate` never drew with `top_k`, and the built-in models' tolerances can't change. A
cut-off has an edge at which two machines may differ, but the margin already gives the host the benefit of that doubt.
`experiments/real_models/defaults.py` asked the same prompts both ways, half of them probes, with answers of up to 48
tokens. One CPU wrote them eight at a time, and scored them singly. These are single readings, and each row is one run.

| Honest answers that passed, and the worst as a share of the tolerance | Temperature 1, no cut-off | Defaults |
|---|---|---|
| `smollm2-360m`, before the fix below | 128 of 128, 80% | 128 of 128, 94% |
| `smollm2-360m`, after it | 128 of 128, 91% | 128 of 128, 80% |
| `granite-3.3-2b`, after it | 64 of 64, 71% | 63 of 64, 102% |

Granite's one miss was a doubt. A juror would first have [read its doubted tokens again](bugs/honest_granite_fails_its_audit.md),
which the script doesn't. We didn't look at which measure it exceeded, and the tester below didn't get it
again. With the defaults, 7 of SmolLM2's 128 answers were marked, against 3 or 4, and 3 of Granite's either way.

**Cheats got off more lightly, which we had not expected.** None passed more often, but many loops and early ends fell
from a blunder, which suspends, to a slip, which only brings probes. The margin asked apart whether an error could keep the
claimed token, and whether it could cut the best one. Both can hold at half their distance, though no one reading does
both: a cut-off that takes one token and leaves another has ranked them so. The margin now asks that too. It still never
exceeds the true error, so it wrongs no honest host. 0.6.0 had the same fault for any client that sent a `top_p`.

| Of 16 answers on `smollm2-360m`, those graded a blunder or worse | No cut-off | Defaults, before | Defaults, after |
|---|---|---|---|
| A loop | 13 | 6 | 15 |
| An early end | 15 | 9 | 15 |

We found the fault on these prompts, so they are no fresh test of the fix. It has no constant to tune.

| Other cheats, before that fix: answers of 16 that passed | No cut-off | Defaults |
|---|---|---|
| A smaller model, 4-bit weights, or two layers dropped | 0 | 0 |
| The system prompt dropped | 1 | 1 |
| A smaller model on every tenth token | 9 | 4 |

## What a tester tried

The tester was a model.

- **The margin.** It drew 162,774 tokens from logits that were off by a known error: flat, tied, steep and masked ones, half
  at the defaults and half at extreme settings. In 8,091 the juror would have drawn another token. No margin exceeded the error.
- **Two machines.** An 8-bit copy of `smollm2-135m` wrote, which is how `calibrate` imitates a GPU, and the usual file judged.
  All 96 answers passed each way. The worst was 77% of its tolerance with the defaults, and 68% without.
- **Granite's doubt.** The same 64 requests all passed in a second run, the worst at 84%, in the margin of a question in Polish.
  Rounding depends on which answers share a pass, so runs differ. That question was then asked with 76 new seeds. One reading was
  doubted, at 124%. Its margin was the same with no cut-off, and by 0.6.0's rule, and the juror passed it on reading it
  again. So such doubts need neither the defaults nor the new margin, though the first one stays untraced.
- **The stand-in.** Seven seeded plain chats got the same text as under 0.6.0, on running networks.

**Found and fixed.** If a model's file gave a window for penalties and no penalty, gateways left the window out and probes had it.
A cheat could have answered probes alone honestly. Both now go through `with_settings`.
