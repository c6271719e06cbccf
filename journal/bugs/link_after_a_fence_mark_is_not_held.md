# A link that ended an answer after a fence's mark was not held

Status: fixed

Found by an independent tester, a model, with the script `link_after_a_fence_mark_is_not_held`. 0.5.0 has it.

**How it showed.** A cheat's answer that ended in `::: www.x.example` completed unchecked.

**Cause.** A fence with an unfinished label waits for more text, and triggers within it were passed over. If the answer ended there, nobody looked again.

**Fix.** `www.` is the only trigger that a label's characters can spell. A label that has it now counts as a diagram's does, and holds the answer from the fence on.

**Test.** `test_a_link_that_ends_an_answer_as_a_fences_label_is_held`, which fails without the fix. The script holds.

The tester also saw that three older scripts' cheats had become harmless, since a field that they patch was renamed: `escaped_attribute_is_not_held`, `chat_joins_up_an_unheld_image` and
`image_split_across_a_continuation`. With that name mended, all three hold.
