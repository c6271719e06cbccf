# A strict `minProperties` was met by repeating a key

Status: fixed

**Script:** `strict_min_properties_is_met_by_repeats`. A tester of 0.3.0 saw it, and one of 0.4.0 showed it. Both were models.

**How it showed.** Asked for a map of six keys, `smollm2-135m` wrote six members with three to five different keys. The answer was finished, and passed its audit.

**Cause.** llguidance counts members, and no context-free grammar can require that free keys differ. The gateway only checked that the text was JSON.

**Fix.** [The gateway checks a finished answer against its strict schema](more_disjoint_unions_are_refused.md), and this one gives `invalid_answer`. Refusing the
keyword, as the tester suggested, would also have refused the answers of models that don't repeat themselves.

**Test.** `tests/gateway/api/test_misfits.py`.
