# A bare number in a list of strings ran on

Status: fixed

A tester, a model, found it with the script `bare_number_in_a_list_of_strings_runs_on`. It came with `152938f2`, and was never released.

**How it shows.** Under a list of strings, SmolLM2-360M wrote `["north", 7.0000…` to its limit. The tester also had two leads, which the mask bore out: `true` or `null` could be left half written, and a model that was denied an item could end the list with `,]`, which is mended.

**Cause.** After a string's comma, the mask allowed a number only as more of that string. So it denied the comma or bracket that would end the number. It denied other types outright, and `true` at its last letter.

**Fix.** After a comma, a model may begin an item of any type in any list. If the list has no such type, the answer fails. It used to end there, [which broke unions](valid_list_fails_in_a_union_of_objects.md).
The cost is that `["yes", true, null]` is no longer led to `["yes", "true", "null"]`. Of 12 answers to prompts with mixed lists, 4 were right and 2 wrong before. Now none is right, 1 is wrong, and the rest fail.

Our first rule matched `n`, `t` and `f` alone, and never fired, since a longer rule begins with the same letters. So it matches the whole words.

**Test.** `test_an_item_of_another_type_is_written_and_then_refused`.
