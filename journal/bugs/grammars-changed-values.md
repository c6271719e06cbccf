# A grammar that denied a spelling changed the value

Status: partly fixed

Found by an independent tester, a model. A model that is denied its next token takes another, and jurors pass that.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `a_bound_makes_a_number_lose_its_exponent` | With `minimum: 0`, 3e-4 became 3 | llguidance gives a bounded number no exponent | `models/llama/exponents.py` adds those that are in range |
| `an_escaped_slash_becomes_another_character` | `text\/html` became `text\thtml` | Its strings lack that escape, and its option refuses it | Strings and unlisted keys have [our own rule](../keys-in-any-order.md) |
| `a_time_without_a_zone_never_ends` | Zeros until the token limit | A zone is required, and a fraction had no limit | At most nine digits. The model must still choose a zone |
| `a_comma_is_added_to_a_strings_value` | `build/` became `build/,` | A space was required after a comma | [Whitespace is free](json_mode_garbles_keys.md) |

**Cost.** A model that begins a number which is out of range may now bring it into range with an exponent. Before, it had to begin another.

**Tests.** `tests/models/llama/test_spelt_values.py`, and `test_json_may_have_any_usual_layout`. All four scripts and their controls hold, on SmolLM2.

**What is left.** An integer, or a number with `multipleOf`, has no exponent. Many programs can't read `1e6` as an integer, so that was not tried. A string with a `pattern` has no escaped slash.
Nor do these spellings reach [a part that is left to llguidance](optional_argument_is_lost_to_the_schemas_order.md). Three cases of `test_a_value_may_have_an_exponent_or_an_escaped_slash` are expected to fail.

**Also left.** Under a `maximum` of 1, a model can't write 3e-4, since one that began with a 3 by mistake would have to make up an exponent. Nothing that allows both was tried.
A case of `test_a_value_may_have_an_exponent_or_an_escaped_slash` is expected to fail for it.
