# A blocked text stayed published under other tags

Status: partly fixed

An independent tester, a model, found it with the script `blocked_text_stays_published`.

**How it showed.** Two minutes after `block-text` had carried, a stranger who set `reasoning_effort` still found the text cached. Tools or another system message listed it again too.

**Cause.** A block was one tag, and a tag covers the choice of thinking and all that stands before the text.

**Fix.** One vote blocks all of the request's tags under each choice of thinking, and a min-hash of either end of each of its parts. Hosts neither keep nor list a text that has such a part, and give its entry notice.
The vote is a new order, `BlockTags`. A new field in `Reserve` would have changed the digests of 0.5.0's open votes. A block that 0.5.0 stored is still one tag, so founders must vote again to widen it.

**Cost.** A block covers every long part of the file, so also an application's own text beside the mistake. Until the notice ends, prompts upload a text that no host keeps.
A part in the middle of a longer message, with much other text on both sides, is not recognised.

**Tests.** `tests/routing/test_blocked_texts.py`. The script and its control hold.

**What is left.** The ledger has only a hash of a blocked text, so the upgrade cannot widen an old block. `tests/routing/test_old_blocks.py` is expected to fail for that.
