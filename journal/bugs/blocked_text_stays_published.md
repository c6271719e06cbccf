# A blocked text stayed published under other tags

Status: partly fixed

An independent tester, a model, found it with the script `blocked_text_stays_published`.

**How it showed.** Two minutes after `block-text` had carried, a stranger who set `reasoning_effort` still found the text cached. Tools or another system message listed it again too.

**Cause.** A block was one tag, and a tag covers the choice of thinking and all that stands before the text.

**Fix.** One vote blocks all of the request's tags under each choice of thinking, and a min-hash of either end of each of its parts. Hosts neither keep nor list a text that has such a part, and give its entry notice.
The vote is a new order, `BlockTags`. A new field in `Reserve` would have changed the digests of 0.5.0's open votes.

**Cost.** A block covers every long part of the file, so also an application's own text beside the mistake. Until the notice ends, prompts upload a text that no host keeps.

**Tests.** `tests/routing/test_blocked_texts.py`. The script and its control hold.

**Inside a longer message.** Other text on both sides hid a message's ends. A vote now also has about four tags of one passage, which is three eighths to three quarters of the message, and hosts find that anywhere by winnowing.
Of 520 messages at varied offsets all were missed, and now none is (`test_a_block_finds_its_message_at_any_place_in_a_longer_one`). None of 300 texts that quote a third of one is covered.
Taking a text of 8 KB costs a host 1 ms and 18 KB more, and the longest 47 ms and 620 KB, which its limit on held texts doesn't count. A vote first had room for 64 tags, which refused 8 of 20 files with twelve long messages. It now has 256, or about forty messages (`test_one_vote_blocks_a_file_with_thirty_long_system_messages`), and its words take up to 2.3 KB. A longer file must be divided.
A first draft ranked only shingles. It missed 2 of 500 extracts of our manual, and took 160 ms for a text of spaces.

**Repeats and tools.** The manual promises to find an unchanged message of 512 bytes anywhere, and the file's tools in any text that has them. Two cases broke that.

- A message that opened with 200 copies of a sentence was missed at 80 of 100 offsets. It needed a tag for each copy in a window, and the vote kept twelve. A vote now drops no tag.
  It takes the message's most varied stretch, and shorter windows until few tags do. None of 100 is missed, and hosts do nothing new (`test_a_block_finds_a_repetitive_message_at_any_place_in_a_longer_one`).
- Other tools on both sides hid the tools' ends. A vote now has the exact hash of its first tools: over two thirds of them, up to 32. Hosts hash each run of those lengths, which takes 13 ms and 5,022 tags for 512 tools
  (`test_a_block_finds_its_tools_amid_others_but_not_a_few_of_them`). A tag for each tool would also find them scattered, but would block every application that shares one stock tool.

**What it still misses in the middle.** A message under 512 bytes, one whose passage was edited, and tools that were edited or no longer stand in a row.
For edits we tried a passage from each half, on 200 messages of 1 to 5 KB with one word put in at random. It found all 200, where one passage finds 110. But it also covered 36 of 200 texts that only quoted a third, where one passage covers none,
and it doubles a message's tags, so we took it out. An edit at the centre leaves two halves, so one tag that survives it also matches a quotation of half. `test_a_block_finds_an_edited_message_inside_a_longer_one` is expected to fail.
Passages of 128 bytes found all 200 messages of 500 bytes, but also covered 189 of 200 texts that only shared their first 200 bytes, so we took that out. `test_a_block_finds_a_short_message_inside_a_longer_one` is expected to fail.

**Old blocks.** The ledger has only one tag, but a host has the text. It works out the text's tag with each choice of thinking, and obeys a block of any.

**What is left.** An old block misses its text beside other tools or messages than its file had, or inside a longer message. Obeying the tags of a text's plainer forms too was tried, and [hit unrelated applications](block_hits_an_unrelated_app_again.md).
Five cases in `tests/routing/test_old_blocks.py` are expected to fail.

No fix is possible for those. The ledger has only the tag, which is one shingle and its place. Of 2,000 pairs of system prompts that shared just their first 120 bytes of 1,000, 121 had the same.
A vote on either leaves the same ledger, so any rule that follows one into further requests follows the other too. And a tag whose shingle lay in the file's tools says nothing of its message.

**A false block.** A tester, a model, found `block_hits_an_app_with_stock_tools`. Of five tools, a vote named the first four, which were short stock ones, and so blocked another application. It now names the run with the most bytes.
`test_a_block_of_tools_spares_an_application_that_has_only_their_short_stock_ones` failed before.

**A first message after a preamble.** A tester, a model, saw blocks miss one of 2 to 3.5 KB. A listed text omits a first message's last 1,024 bytes, and ends at a multiple of 512. So after a preamble it can end up to 511 bytes sooner, and cut the vote's passage.
A vote now takes that passage from before those bytes. Of 1,000 such messages, 67 were missed, and 6 of 1,000 of up to 9 KB. Now none is (`test_a_block_finds_a_first_message_after_any_preamble`).
We rebuilt the case on real processes. Two minutes after a vote on the old tags, a stranger still found 384 tokens cached, and after one on the new tags none.
The cost is a shorter passage. A block of a message under 2.5 KB now covers all 200 of 200 texts that share its first 520 bytes, where it covered 74.

A vote also left out a first message that was short beside its system prompt, though another request could list it. It no longer does (`test_a_block_covers_a_first_message_that_is_short_beside_its_system_prompt`).

A blocked system message is still missed if it ends a first message, since only its beginning is listed: in 196 of 200 cases at 1.5 KB, 86 at 3 KB and none at 6 KB. That beginning looks like a quotation, and we tried no fix.
`test_a_block_finds_a_system_message_that_ends_a_first_message` is expected to fail.

## A block outranks a reservation

A reserved text used to be exempt from blocks, so a blocked part stayed listed inside it. A needless block costs only speed, so the exemption is gone: `test_a_block_covers_a_longer_text_that_was_reserved_before_it`.
