# A misnamed optional key was dropped in silence

Status: fixed

A tester, a model, found it with the script `misnamed_optional_key_is_silently_dropped`. It came with `152938f2`, and was never released.

**How it shows.** A closed object has an optional `dry_run`, and the model writes another name for it. The answer completes without the value, or with another.
Asked to copy `"simulate": true`, SmolLM2-360M wrote `"simulate":,"dry_run":false`.

**Cause.** [A key that the schema forbids was dropped](../after-a-comma.md) wherever it stood, on the ground that the client has no use for it. That is false if it stands for a listed key. An optional key with its right name could be dropped in the same way.

**Fix.** A key is dropped only once its object has all its optional keys, and never within a union of objects or below an object with optional keys. Otherwise the answer fails.
Small models that misname a key therefore fail more often. [The options and their figures](../after-a-comma.md#a-key-that-may-mean-an-optional-one) have their own section.
That [still dropped too much](dropped_key_still_loses_or_flips_a_value.md).

**Tests.** `test_a_key_that_may_mean_a_listed_one_is_never_dropped` and `test_a_further_key_is_dropped_once_each_optional_one_has_its_value`.
