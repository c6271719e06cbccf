# The pins that were cut showed which one was in use

Status: fixed

It has no script. The cache's author suspected it, and a tester showed it. Both are models. No release had it.

**How it showed.** A host has three pins of eight blocks, and a user's stream uses one. A stranger sends a prompt that fills the pool. If the stream used the pin of lowest rank, 0, 4 and 8 blocks
were left of them, and otherwise 4, 8 and 8. Hits told the stranger so for up to 20 s, until the host pinned its texts again.

**Cause.** Pins were cut until there was room. Cutting cells that a stream shares frees none.

**Fix.** Once pins must give way, they do so as if no stream shared their cells. Sparing the pin in use would have shown the same thing.

**What still shows.** A hit saves room, so it can decide whether any pin gives way at all. A pool's room already shows in its waits. To hide that here, pins would have to give way
while the pool has room, and streams that share a long text could use only about three quarters of it (computed).

**Cost.** Only in a full pool: at most as many more blocks are cut as the streams share with pins, and are read again later.

**Test.** `tests/models/test_cache.py::test_which_pins_give_way_to_streams_does_not_show_which_one_a_stream_uses`.
