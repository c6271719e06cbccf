# One of several answers was completed after its host's ban

Status: fixed

A tester, a model, found it by reading, and showed it on the real HTTP front over a scripted core.

**How it showed.** With `n: 2`, the first answer ended, and the ledger then dropped its host. When the second ended, both were shown as complete.
A lone answer fails in that case. The gap can be long: 128 answers on seven stand-in hosts ran in two rounds, which took 45 s.

**Cause.** The core tells only open queries of a ban. An early answer waits in the API's layer, which looked only at its own audit.

**Fix.** Before several answers get their ending, the verdicts since each are read, as for a stored response. The request fails if one discredits a host of theirs, or if they can't be had.
That costs nothing if there has been no verdict since the first answer ended, and nothing for a lone answer.

**Found with it.** An alias such as `opus[1m]` was read as a pattern, and matched `opus1` but not itself. An alias couldn't name a model as Ollama's list spells it, with `:latest`.
A document in base64 with line breaks, as the `base64` command writes it, was refused as no text.

**Tests.** `tests/gateway/api/test_choices.py::test_an_early_answer_whose_host_is_banned_meanwhile_is_not_completed`, and `tests/gateway/api/test_apps.py`.
