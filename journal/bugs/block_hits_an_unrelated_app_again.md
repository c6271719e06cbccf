# A block hit an unrelated application again

Status: fixed

Found by an independent tester, a model, with the script `block_hits_an_unrelated_app_again`.

**How it showed.** After one application was blocked, another with no tool or system prompt in common got no cached tokens. 39 of 500 random pairs with three short tools each collided.

**Cause.** To follow [a block of 0.5.0](blocked_text_stays_published.md) into longer texts, hosts also obeyed the listing tag of a text's tools alone, and of each message alone. That tag is one shingle, and often a schema's boilerplate.

**Fix.** That is undone. Beside the tags of its parts' ends, only the text's own tag counts, with any choice of thinking. Now 0 of 500 collide.
Marking which blocks are old would have spared new votes, but an old one would still hit applications that 0.5.0 served: the ledger has nothing but that tag.

**Cost.** A block of 0.5.0 again misses its text beside other tools or messages, until the founders vote again. Four cases in `tests/routing/test_old_blocks.py` are now expected to fail.

**Test.** `test_no_listing_tag_of_its_tools_extends_a_block_to_another_application`. Of its 380 ordered pairs, whose tools are nearly all boilerplate, 342 collided.
Two still do, by `part_tags`, which this fix leaves as it was and the test leaves out.
The script and its control hold.
