# A dropped key still lost or flipped a value

Status: fixed

A tester, a model, found it with the script `dropped_key_still_loses_or_flips_a_value`. It came with `152938f2`, and was never released.

**How it shows.** Under a required `dry_run`, SmolLM2-360M copied `"preview": true` as `"dry_run": false`. And it lost a `dry_run` that it wrote just outside the inner object that lists it.

**Cause.** [The last fix](misnamed_optional_key_is_silently_dropped.md) kept a key only if it might mean an optional one of its own object or of an outer one. A required key is forced afterwards, but a model that has seen its value denied makes up another.

**Fix.** A key is dropped only if no object may still lack one. [The options and the cost](../after-a-comma.md#a-key-that-may-mean-any-listed-one) have their own section.

**Tests.** `test_a_key_that_may_mean_a_listed_one_is_never_dropped`, `test_a_key_that_may_be_an_inner_objects_is_never_dropped` and `test_a_further_key_is_dropped_if_no_other_object_can_lack_one`.
