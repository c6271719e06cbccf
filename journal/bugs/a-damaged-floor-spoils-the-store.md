# A damaged `floor` overwrote the store's good copy

Status: fixed

It has no script. A reader of this release's fixes, a model, left it as a lead.

**How it showed.** A relay whose `floor` failed its checksum counted as restored from its keys, although its store was whole.
In a network of one relay that took a recovery.

**Fix.** The store's copy is used, as it is for a damaged checkpoint. The store may be old, so the relay vouches for no votes
until its nonce is committed.

**Test.** `test_a_damaged_floor_is_written_again_from_the_store` in `tests/node/test_marks.py`.
