# A steered key takes another key's value

Status: partly fixed

A tester, a model, found it with the script `steered_key_takes_another_keys_value`. 0.7.0 has it too.

**How it shows.** On SmolLM2-360M, an order's number became its `quantity`, `"execute": true` became `"write": true`, `[7, "north"]` became `["north"]`, and an age of `null` became 0.

**Cause.** The mask denies a first key, a key of an object with no number or free string, and the type of a value or a first item. The model then takes what is allowed.

**Fix.** A model may write `null` for a number, and the gateway refuses it. [Failing in the other places](../after-a-comma.md#failing-where-the-mask-steers) loses right answers, so they are still steered.

**Tests.** `test_a_null_is_not_led_to_a_number`. `test_a_model_that_is_denied_a_key_or_a_type_is_not_led_to_another_value` is expected to fail.
