# A blocked text stayed published under other tags

Status: partly fixed

An independent tester, a model, found it with the script `blocked_text_stays_published`.

**How it showed.** Two minutes after `block-text` had carried, a stranger who set `reasoning_effort` still found the text cached. Tools or another system message listed it again too.

**Cause.** A block was one tag, and a tag covers the choice of thinking and all that stands before the text.

**Fix.** One vote blocks all of the request's tags under each choice of thinking, and a min-hash of either end of each of its parts. Hosts neither keep nor list a text that has such a part, and give its entry notice.
The vote is a new order, `BlockTags`. A new field in `Reserve` would have changed the digests of 0.5.0's open votes.

**Cost.** A block covers every long part of the file, so also an application's own text beside the mistake. Until the notice ends, prompts upload a text that no host keeps.
A part in the middle of a longer message, with much other text on both sides, is not recognised.

**Tests.** `tests/routing/test_blocked_texts.py`. The script and its control hold.

**Old blocks.** The ledger has only one tag, but a host has the text. It works out the text's tag with each choice of thinking, and obeys a block of any.

**What is left.** An old block misses its text beside other tools or messages than its file had, or inside a longer message. Obeying the tags of a text's plainer forms too was tried, and [hit unrelated applications](block_hits_an_unrelated_app_again.md).
Five cases in `tests/routing/test_old_blocks.py` are expected to fail.
