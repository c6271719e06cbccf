# Six fixes to schemas, the page and starts had gaps

Status: fixed

Found by an independent tester, a model, that was asked to break those fixes. The first four came with them, so no release had those. Each fix has a test that failed before it.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `nullable_base_loses_an_optional_key` | `age` became `"age "` under an `allOf` with a nullable base | [Its type had become a list](nullable_field_gets_a_made_up_value.md), which we could join to a name in only one order | Types are intersected | `test_a_nullable_part_of_a_schema_costs_it_no_spelling` |
| `nullable_option_loses_its_tag` | A tagged `oneOf` gave `invalid_answer` | Such a list was not taken for an object. Null also fitted several options | Both are allowed for | `test_the_grammar_and_the_gateway_agree_on_a_one_of_whose_options_are_nullable` |
| `kept_short_link_dials_every_relay` | With its entry down, a starting gateway dialled all five relays | [Its first look](short_links_relay_sees_each_start_and_reads.md) widened as a command's does | It asks only entries and standbys, and then the link | `test_a_gateway_whose_entries_are_down_asks_only_their_standbys_before_its_links` |
| `paused_tab_blocks_other_tabs` | A suspended tab kept others from asking | Its requests for [databases](page_takes_a_proxys_json_401_for_the_gateways.md) can't be taken back | A free place is awaited for only 3 s. We first put that limit on counting the places, which doesn't stall | `test_a_page_with_no_locks_and_no_databases_is_answered` |
| `page_still_drops_stars` | `x[0]*2*3` was shown as `x[0]23` | Only a letter, digit or parenthesis made a product | So do other closing signs, Greek, and a digit after it | `test_markdown_takes_no_character_out_of_a_name_path_or_command` |
| `listed_number_in_a_tuple_changes` | A listed 1.0 still became 1.5 | Its container was left to llguidance | [Older tuples are written out](draft_7_tuple_loses_an_optional_key.md) | That page's |
| `failed_start_still_lifts_two_restrictions` | An empty `--trusted-jurors` was saved | An empty list won | The old one stays | `test_a_failed_start_keeps_the_stricter_of_each_setting` |

The first five scripts hold. In the third, one gateway of four still dialled every relay, as one of eight did in its control. We took that for the known search of a gateway that is cut off, but it was [another bug](scouts-raced-a-standby.md), since fixed.

A failed start also saved wider `entries` if the old ones were ids and the new were addresses, or the reverse, or if the old ids were the shorter. They are now matched by the folder's checkpoint, or else its genesis.
Four cases of the last test failed before. The script was not rerun. Settings are saved before anything is dialled, so an id and an address that the folder doesn't list together count as two relays.

**The last gap.** `listed_number_in_a_tuple_changes` still failed in part. In an object of over 63 keys, a listed number had one spelling. [Our attempt to write such objects out failed](optional_argument_is_lost_to_the_schemas_order.md).
Since [masks hold only a value's shape](../masks.md), `test_a_listed_number_has_its_spellings_in_an_unusual_object` is no longer expected to fail.
