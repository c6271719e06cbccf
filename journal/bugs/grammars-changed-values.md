# A grammar that denied a spelling changed the value

Status: fixed

[Masks of the shape alone](../masks.md) have replaced this fix. The page tells of commit `25a1af8b`.

Found by an independent tester, a model. A model that is denied its next token takes another, and jurors pass that.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `a_bound_makes_a_number_lose_its_exponent` | With `minimum: 0`, 3e-4 became 3 | llguidance gives a bounded number no exponent | `models/llama/exponents.py` adds those that are in range |
| `an_escaped_slash_becomes_another_character` | `text\/html` became `text\thtml` | Its strings lack that escape, and its option refuses it | Strings and unlisted keys have [our own rule](../keys-in-any-order.md) |
| `a_time_without_a_zone_never_ends` | Zeros until the token limit | A zone is required, and a fraction had no limit | At most nine digits. The model must still choose a zone |
| `a_comma_is_added_to_a_strings_value` | `build/` became `build/,` | A space was required after a comma | [Whitespace is free](json_mode_garbles_keys.md) |

**Cost.** A model that begins a number which is out of range may now bring it into range with an exponent. Before, it had to begin another.

**Tests.** `tests/models/llama/test_spelt_values.py`, and `test_json_may_have_any_usual_layout`. All four scripts and their controls hold, on SmolLM2.

**Integers.** We asked each built-in model to extract an integer from 14 sentences, once each and greedily. Six had an exponent, and seven others a decimal point.

| An integer may have | SmolLM2 right | Granite right |
|---|---|---|
| No exponent | 1 | 12 |
| Any exponent that leaves no fraction | 6 | 9 |
| An exponent, but no point | 5 | 12 |

The second failed, since a model that had begun 4.0 had to go on to `4.000000000e+010`. We kept the third, until a tester showed that [it fails too](five-fixes-to-answers-brought-faults.md).

**What is left.** Each of these had an attempt that failed, and has a case of `test_a_value_may_have_an_exponent_or_an_escaped_slash` that is expected to fail.

- An exponent on an integer, or under `multipleOf`, as above.
- 3e-4 under a `maximum` of 1. Allowing it [made up exponents](grammar-fixes-brought-four-faults.md).
- An escaped slash under a `pattern`. llguidance's option for escapes refuses that one.
