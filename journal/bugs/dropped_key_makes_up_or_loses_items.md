# A dropped key made up or lost a list's items

Status: fixed

A tester, a model, found both of these in commit 8aa5aaad, with SmolLM2-360M. 0.7.0 has neither.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `dropped_key_makes_up_or_loses_items` | "Invite Ann to the party" completed with nine guests | No line could end after a dropped key. The model then had to choose between `}` and `},`, and so whether the list went on | White space may follow |
| `dropped_echo_flips_a_listed_key` | A listed `additional_properties` came out false, where the model wrote `additionalProperties` and true | That keyword was always dropped, as a copy of the schema's | It isn't if it may mean a listed key |

**What is left.** Two required calls were wrong here and right under 0.7.0, and we did not trace them. Three guests with their ages came out as `[]`, which looks like [a steered first item](steered_key_takes_another_keys_value.md), and a car of 1967 got the year 2023.
This is the fourth round in which dropping a key has brought a new wrong answer. Never dropping one lost 6 more of 48 right answers, and may still be the better rule.

**Tests.** `test_a_line_may_end_after_a_dropped_key` and `test_the_schemas_keyword_is_not_dropped_if_it_may_mean_a_listed_key`.
