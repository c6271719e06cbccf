# The fixes to grammars and thoughts brought four faults

Status: fixed

Found by an independent tester, a model, that was asked to break those fixes. No release had them. Each script now holds, and each test fails without its fix.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `number_out_of_range_gets_a_made_up_exponent` | From 0 to 1, "25 percent" became `25.000E-00100`, where 0.5.0 gave 0.25 | Any mantissa could begin, since an exponent might bring it into range | A mantissa may not exceed the range | `test_no_number_begins_that_only_an_exponent_could_bring_into_range` |
| `required_first_loses_an_optional_key` | In a tuple, `dry_run` was lost, or two values were swapped | Where llguidance forces an order, required keys were put first, but the prompt showed the schema's | The schema's order is kept there, as in 0.5.0 | `test_an_unusual_object_may_be_written_in_its_schemas_order` |
| `union_of_many_objects_breaks_its_grammar` | A union of 50 objects with 40 keys got a 400 | Each key of each opens a rule, and llguidance allows 2,000 | A schema with a union and about 1,500 keys in all keeps its order | `test_a_union_may_have_many_objects_with_many_keys` |
| `continued_answer_shows_granites_thought` | A continued message had a thought and its tags in the text | The call to think was added although the message had begun | It is left out there | `test_a_model_is_not_told_to_think_in_the_middle_of_its_message` |

**Cost.** Under `maximum: 1`, a model must write 0.0003 for 3e-4, as in 0.5.0. A grammar can't allow that 3 without also trapping a model that means 3 percent. So we eased the new test of exponents.
A second reader put its old form back as an expected failure.

**What failed.** For unions we first raised llguidance's limit to 50,000. An object of 600 keys then no longer broke at one place on every host, which a test requires.
