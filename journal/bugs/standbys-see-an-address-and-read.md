# In a club, relay owners see a user's address and still read

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

K47, known from [the rule for entries](../one-rule-for-paths.md). It has no script.

**Fixed.** A standby that has carried a conversation [no longer reads it](../who-has-read.md) after a restart, however much later in the week.

**What is left.** A relay that was only tested, or asked for blocks in a halt, has seen the address without carrying anything. Its owner's host still reads that user's prompts. It can't tell which
they are, but in a club few people could have asked.

**Why.** Barring them all refused every query among six people. We then tried dialling one standby at a time, and no scouts while an entry is linked. In a halt of four relays, one owner who may read saw the address, where two had (three seeds).
But a gateway can't tell a halt from stale relays without asking others. With its first 7 of 40 relays cut off from the ledger, it refused all 8 queries of two runs, where it otherwise serves the later 4. So we took that out.
`entries` or `proxy` prevents it.

**Test.** `tests/overlay/test_sides.py::test_no_operator_who_has_seen_the_address_in_a_halt_may_read`, which was expected to fail until the two sides.
